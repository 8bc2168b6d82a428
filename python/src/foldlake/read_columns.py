"""Keeps rows that were read under one schema from being written under the names of another."""

from __future__ import annotations

from collections.abc import Iterable

import pyarrow as pa

from foldlake.connections import LOCK
from foldlake.errors import SchemaChangedError
from foldlake.schema import SchemaVersion


class ReadColumns:
    """The field ids that column names have had in the reads of one `Table`. Thread-safe.

    Each adoption of a schema begins a generation, whose writers ignore earlier reads.
    """

    def __init__(self) -> None:
        self._generation = 0
        # By name and field id, the generation of the last read.
        self._generations: dict[str, dict[int, int]] = {}

    def begin_generation(self) -> int:
        with LOCK:
            self._generation += 1
            return self._generation

    def record_schema(self, schema: pa.Schema) -> None:
        """Record the schema of a reply. A gateway up to version 0.2.0 sends no field ids."""
        if field_ids := (schema.metadata or {}).get(b"field_ids"):
            with LOCK:
                for name, field_id in zip(schema.names, field_ids.split(b","), strict=False):
                    self._generations.setdefault(name, {})[int(field_id)] = self._generation

    def find_mismatch(self, names: Iterable[str], version: SchemaVersion) -> SchemaChangedError | None:
        """Return an error if a read has given one of `names` to another column than `version` does."""
        with LOCK:
            for name in names:
                for field_id, generation in self._generations.get(name, {}).items():
                    if generation >= version.generation and field_id != version.field_ids.get(name):
                        return SchemaChangedError(
                            f"column={name} was read as field_id={field_id}, which has another name or none"
                            " in the writer's schema; call refresh_schema, open any Writer anew and read the"
                            " rows again"
                        )
        return None
