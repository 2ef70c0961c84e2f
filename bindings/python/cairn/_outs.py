"""The places that a caller gives a read. Their buffers show neither a mask nor whose the padding is."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ._values import Values, check_unmasked


def _fields(records: Values) -> list[Values]:
    names = records.dtype.names
    return [field for name in names for field in _fields(records[name])] if names else [records]


def _place_for(out: Any) -> Any:
    if not isinstance(out, np.ndarray):
        return out
    check_unmasked(out)
    # In a view of some fields, the padding is the other fields.
    if out.dtype.names and out.base is not None and out.flags.writeable and sum(
            field.nbytes for field in _fields(out)) < out.nbytes:
        return np.empty(out.shape, out.dtype)
    return out


def is_plain(out: Any) -> bool:
    """Whether its buffer says all that there is to it, as nearly every one's does."""
    return type(out) is np.ndarray and out.dtype.names is None


def fill(outs: Sequence[Any], read: Callable[[list[Any]], None]) -> None:
    """Has `read` write every byte of one place for each of `outs`, which then hold those values."""
    outs = [np.asarray(out) if isinstance(out, memoryview) and "{" in out.format else out for out in outs]
    places = list(map(_place_for, outs))
    read(places)
    for out, place in zip(outs, places):
        if place is not out:
            for field, values in zip(_fields(out), _fields(place)):
                field[...] = values
