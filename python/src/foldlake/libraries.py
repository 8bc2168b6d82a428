"""Recognizes the values of NumPy, pandas and Polars, on which this package does not depend."""

from __future__ import annotations

import sys
from typing import Any


def get_classes(module_name: str, *class_names: str) -> tuple[Any, ...]:
    """Return classes for `isinstance`. A module that has not been imported has neither classes nor values."""
    module = sys.modules.get(module_name)
    # A module lacks its classes while another thread is importing it.
    return tuple(getattr(module, name) for name in class_names if hasattr(module, name))
