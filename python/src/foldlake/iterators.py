"""Iterators that continue after an exception, which would end a generator as if it were complete."""

from __future__ import annotations

from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

Item = TypeVar("Item")
Position = TypeVar("Position")


@dataclass
class Cursor(Generic[Position]):
    """The position after the last item that an iterator has returned."""

    position: Position


class ResumableIterator(Iterator[Item], Generic[Item, Position]):
    """Moves `cursor` exactly when it returns an item. After an exception, it continues from there.

    `generate_items` yields the items after a position, each with its own position.
    """

    def __init__(
        self,
        cursor: Cursor[Position],
        generate_items: Callable[[Position], Generator[tuple[Item, Position], None, None]],
    ) -> None:
        self._cursor = cursor
        self._generate_items = generate_items
        self._items: Generator[tuple[Item, Position], None, None] | None = None

    def __next__(self) -> Item:
        previous_position = self._cursor.position
        try:
            if self._items is None:
                self._items = self._generate_items(previous_position)
            # No call may follow the assignment, since Python runs signal handlers after calls.
            item, self._cursor.position = next(self._items)
            return item
        except StopIteration:
            raise
        except BaseException:
            items, self._items, self._cursor.position = self._items, None, previous_position
            if items is not None:
                items.close()
            raise

    def close(self) -> None:
        """End the iteration and its calls."""
        self._items = self._items or self._generate_items(self._cursor.position)
        self._items.close()
