"""Turns what a put is given into an array, or refuses it if that would change its meaning."""

import re
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from ._errors import Invalid
from ._values import Values, is_masked

_PLAIN_NUMBERS = frozenset({bool, int, float, complex})
_FIRST_INEXACT_INTEGER = 2.0 ** 53
_INTEGER_TYPE = re.compile(r"int\d|datetime|duration", re.IGNORECASE)
_any = np.count_nonzero  # An array's own any() imports a module, which fails while the interpreter ends.


def check_storable(values: object) -> None:
    """Refuses what has a meaning that its buffer does not show."""
    if is_masked(values):
        raise Invalid("some of the values are masked, and a mask is not stored; put .filled() or .data")
    if isinstance(values, (np.datetime64, np.timedelta64)):
        raise Invalid(f"the unit of {values!r} would not be stored; put .astype(int)")


def _with_exact_items(values: Any) -> Any:
    """NumPy drops the masks of the arrays in a list, and the types of its tables, so those go first."""
    check_storable(values)
    nests = isinstance(values, Sequence) and not isinstance(values, (str, bytes, bytearray, memoryview))
    if not nests or _PLAIN_NUMBERS.issuperset(map(type, values)):
        return values
    return [exact_array(item) if _converts_itself(item) else _with_exact_items(item) for item in values]


def _converts_itself(item: object) -> bool:
    return hasattr(item, "__array__") and not isinstance(item, (np.ndarray, np.generic))


def _as_objects(values: object, converted: Values) -> Values:
    try:
        return np.asarray(values, dtype=object)
    except TypeError:  # Its own __array__ takes no type, so NumPy has chosen none for it.
        return converted


def _check_columns(values: Any, floats: Values) -> None:
    """A table converts its own columns, so only their types still show which floats were integers."""
    if floats.ndim == 2 and isinstance(getattr(values, "dtypes", None), Iterable):
        columns = list(zip(values.dtypes, floats.T))
    else:
        columns = [(getattr(values, "dtype", None), floats)]
    for dtype, column in columns:
        held = getattr(getattr(dtype, "categories", None), "dtype", dtype)
        # A missing integer has become a NaN, which fails the comparison too.
        if _INTEGER_TYPE.search(str(held)) and _any(~(np.abs(column) < _FIRST_INEXACT_INTEGER)):
            raise Invalid(f"a column of {dtype} has values that are missing, or could be rounded to "
                          f"{floats.dtype}; put each column by itself, with none missing")


def _check_untyped(values: object, floats: Values) -> None:
    sizes = np.abs(floats.real)
    if _any((sizes >= _FIRST_INEXACT_INTEGER) & (sizes <= 2.0 ** 64)):
        if np.may_share_memory(floats, np.asarray(values)):  # It holds them so, and converts nothing.
            return
        raise Invalid("this names no types, and has floats that may be rounded integers; put each column by "
                      "itself, or numpy.asarray of it")


def _check_records(values: Any, common: np.dtype[Any]) -> None:
    if not hasattr(values, "dtype"):
        for item in values if isinstance(values, Sequence) else ():
            _check_records(item, common)
    elif not np.can_cast(values.dtype, common, "equiv"):
        raise Invalid(f"records of {values.dtype} could be rounded to {common}; give all one dtype")


def exact_array(values: Any) -> Values:
    """Converts what has no buffer, such as a list or a table, unless that would change a value."""
    if hasattr(values, "__dask_graph__"):  # Its own conversion drops a mask.
        values = values.compute()
    values = _with_exact_items(values)
    array: Values = np.asanyarray(values)
    check_storable(array)
    array = np.asarray(array)
    if array.dtype.kind in "fc":
        _check_columns(values, array)
    if array.dtype.names:
        _check_records(values, array.dtype)
    if array.dtype.kind in "fc" and not hasattr(values, "dtype"):
        if array.ndim > 1 and not isinstance(values, Sequence) and not hasattr(values, "dtypes"):
            _check_untyped(values, array)
        # Integers beside floats, or of both signs of 64 bits, become floats.
        large = np.abs(array.real) >= _FIRST_INEXACT_INTEGER
        if _any(large):
            for given, made in zip(_as_objects(values, array)[large], array[large].tolist()):
                if np.asarray(given).dtype.kind in "iu" and int(given) != made:
                    raise Invalid(f"{given} would be rounded to {array.dtype}; put an array of one type")
    return array
