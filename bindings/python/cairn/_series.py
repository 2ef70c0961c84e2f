"""Cells of an array in many versions."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from ._values import DTYPES, VersionInfo, version_info


@dataclass(frozen=True, slots=True, eq=False)
class Series:
    versions: list[VersionInfo]
    values: "np.ma.MaskedArray[Any, np.dtype[Any]]"
    """Its first axis is the versions. A cell is masked where no box of that version has it."""


def series(native: tuple[list[Any], int, Any, Any], shape: tuple[int, ...]) -> Series:
    versions, kind, cells, flags = native
    values = np.frombuffer(cells, DTYPES[kind]).reshape(len(versions), *shape)
    covered = np.frombuffer(flags, bool).reshape(values.shape)
    mask = np.ma.nomask if covered.all() else ~covered
    if mask is not np.ma.nomask and values.dtype.kind in "fc":
        values[mask] = np.nan
    masked: Any = np.ma.MaskedArray(values, mask)  # type: ignore[no-untyped-call]
    return Series(list(map(version_info, versions)), masked)
