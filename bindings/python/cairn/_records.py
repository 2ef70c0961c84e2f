"""The fields of a structured array, as the JSON that a block's layout keeps. See docs/formats/index.md."""

import json
from typing import Any

import numpy as np

from ._errors import Invalid
from ._values import DTYPES


def _to_json(dtype: np.dtype[Any]) -> Any:
    if dtype.subdtype is not None:
        return [_to_json(dtype.base), dtype.shape]
    if dtype.fields is None or dtype.names is None:
        return dtype.str
    if len(dtype.fields) != len(dtype.names):
        raise Invalid("the titles of fields would not be stored; put a .view() that has none")
    return {"names": dtype.names, "formats": [_to_json(dtype.fields[name][0]) for name in dtype.names],
            "offsets": [dtype.fields[name][1] for name in dtype.names], "itemsize": dtype.itemsize}


def _from_json(form: Any) -> Any:
    if isinstance(form, list):
        return np.dtype((_from_json(form[0]), tuple(form[1])))
    if isinstance(form, dict):
        form["formats"] = list(map(_from_json, form["formats"]))
    return np.dtype(form)


def _text_of(dtype: np.dtype[Any]) -> str:
    if dtype.hasobject or dtype.itemsize == 0:
        raise Invalid(f"records of the format {dtype} are empty, or hold Python objects")
    return json.dumps(_to_json(dtype), separators=(",", ":"))


def _parse(fields: str) -> np.dtype[Any]:
    try:
        dtype: np.dtype[Any] = _from_json(json.loads(fields))
        _text_of(dtype)  # Stored bytes must never be taken for the addresses of objects.
    except (ValueError, TypeError, LookupError) as error:
        raise Invalid(f"a block's fields {fields!r} make no sense: {error}") from None
    return dtype


def describe(records: Any) -> str:
    return _text_of(np.asarray(records).dtype)


def dtype_of(kind: int | str) -> np.dtype[Any]:
    """From the number of a cairn::Type, or from fields. Each result is new, as its names can be changed."""
    return DTYPES[kind] if isinstance(kind, int) else _parse(kind)
