"""The plain values that the package takes and returns. Times are seconds."""

from collections.abc import Iterable
from dataclasses import dataclass
from operator import index
from typing import Any, Literal, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from ._errors import Invalid

Name: TypeAlias = str | bytes
"""Names come back as str. Bytes that are not UTF-8 are lone surrogates there, as in os.listdir."""

Key = TypeVar("Key", bound=Name)
Values: TypeAlias = NDArray[Any]

DTYPES = tuple(map(np.dtype, "u1 i1 u1 i2 u2 i4 u4 i8 u8 f4 f8 u1 u1 u1 u1 u1 f2 c8 c16 ?".split()))
"""In the order of cairn::Type, some of which are held as bytes."""


def is_masked(values: object) -> bool:
    """Other libraries keep their masks where NumPy does."""
    mask = getattr(values, "_mask", None)
    return isinstance(mask, (np.ndarray, np.generic, bool)) and np.count_nonzero(mask) > 0


def check_unmasked(out: Values) -> None:
    if is_masked(out):
        raise Invalid("out has masked cells, which would hide what is read; give its .data")


def check_out(out: Values, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Values:
    if not isinstance(out, np.ndarray):
        raise TypeError(f"out must be a NumPy array, not {type(out).__name__}")
    if out.shape != shape or out.dtype != dtype:
        raise Invalid(f"out is {out.dtype} of shape {out.shape}, but must be {dtype} of shape {shape}")
    if not out.flags.writeable:
        raise Invalid("out is read-only")
    if type(out) is not np.ndarray:
        check_unmasked(out)
    return out


@dataclass(frozen=True, slots=True)
class Participant:
    """One rank of one job. All ranks of a version give the same ranks, job and attempt."""

    rank: int = 0
    ranks: int = 0
    """Left at 0, it is 1 for a process that is alone. One of several that a launcher started gets Invalid."""
    job: Name = ""
    """Required with several ranks, and new for each launch. If empty, the Store's own random token; or
    for rank 0 of 1, the token by which the Run is held, if it is."""
    attempt: int = 0
    """Raise it to write an aborted ID again."""
    take_over: bool = False
    """Claim the run even while another job has a live writer."""


@dataclass(frozen=True, slots=True, init=False)
class Box:
    """The cells from `start` up to, but without, `start + count`. A start may be negative."""

    start: tuple[int, ...]
    count: tuple[int, ...]

    def __init__(self, start: Iterable[int], count: Iterable[int]):
        object.__setattr__(self, "start", tuple(map(index, start)))
        object.__setattr__(self, "count", tuple(map(index, count)))
        if len(self.start) != len(self.count) or min(self.count, default=0) < 0:
            raise Invalid(f"{self} needs a count of 0 or more for each start")

    @property
    def stop(self) -> tuple[int, ...]:
        return tuple(start + count for start, count in zip(self.start, self.count))

    def slices(self, origin: Iterable[int] | None = None) -> tuple[slice, ...]:
        """The index of this box in an Array, or in a NumPy array whose first cell is at `origin`."""
        firsts = (0,) * len(self.start) if origin is None else origin
        return tuple(slice(start - first, stop - first)
                     for start, stop, first in zip(self.start, self.stop, firsts, strict=True))


@dataclass(frozen=True, slots=True)
class ArrayInfo:
    name: str
    dtype: np.dtype[Any]
    bounds: Box
    """The least box that holds all that were put."""
    order: Literal["C", "F"]
    """In which its boxes lie, if they agree. Reading into the same is fastest."""


@dataclass(frozen=True, slots=True)
class VersionTimes:
    """Moments are as time.time() counts on the coordinator, and 0 until they come."""

    opened: float
    arrived: float
    """Its last rank began."""
    finished: float
    """Its last rank's shards were durable."""
    decided: float
    """It committed or was aborted."""
    persisted: float
    room_wait: float
    last_rank: int | None
    """To finish."""
    last_host: str


@dataclass(frozen=True, slots=True)
class VersionInfo:
    version: int
    state: Literal["open", "finished", "committed", "persisted", "aborted", "lost", "pruned"]
    buffered: bool
    """Wholly in the buffer. Filled in only by Run.versions."""
    unfit: bool
    pinned: bool
    bytes: int
    stored_bytes: int
    """Compressed data and index, without parity."""
    blocks: int
    ranks: int
    job: str
    attempt: int
    attributes: dict[str, str]
    reason: str
    """Why it was aborted or lost, or which ranks an open version waits for."""
    step: int | None
    time: float | None
    base: int | None
    times: VersionTimes
    parent: int | None
    """The version that it continues, which may have been pruned."""
    abandoned: bool
    """The run has gone back: the newest version does not descend from it."""


@dataclass(frozen=True, slots=True)
class Sample:
    """A cell in one version. Its value is None if that has no such array, or no box with the cell."""

    version: VersionInfo
    value: Any


@dataclass(frozen=True, slots=True)
class WriteStats:
    bytes: int
    """What this rank put."""
    stored_bytes: int
    """The same after compression, without parity."""
    room_wait: float
    """Time that this rank was held back for room."""
    finished: float
    """When all of this rank's shards were durable, as time.time() counts; 0 until then."""
    reused_bytes: int
    """What this rank put and did not have to send."""
    spooled_bytes: int
    """What passed through the spool's disk."""
    blocked: float
    """After commit_async: for how long begin and the puts had to wait."""
    blocked_by: str
    """The main reason, if they did."""


@dataclass(frozen=True, slots=True)
class Retention:
    """Which versions a prune keeps, beside the newest, the newest fit, the pinned and the unpersisted."""

    keep_last: int = 0
    """The newest this many."""
    keep_every: int = 0
    """Those whose step, or ID if they have no step, is a multiple of this."""
    keep_within: float = 0
    """Those that committed less than this many seconds ago."""


@dataclass(frozen=True, slots=True)
class DrainRule:
    """Lets the drain skip a version that a newer fit one has superseded before its upload began."""

    every: int = 0
    """It skips none whose step, or ID if it has no step, is a multiple of this."""


@dataclass(frozen=True, slots=True)
class PruneReport:
    pruned: list[int]
    spared: list[tuple[int, str]]
    """Kept although the rule does not, and why."""


@dataclass(frozen=True, slots=True)
class Advice:
    fits: bool
    """False if the version would be refused however long it waited."""
    must_wait: bool
    wait: float | None
    """For how long, at the drain's recent rate. None if it does not fit, or nothing has drained lately."""
    free_bytes: int
    """The largest version that would not wait."""


@dataclass(frozen=True, slots=True)
class VerifyReport:
    segments: int
    bad_shards: int
    bad_archive_segments: int
    unreadable_segments: int
    """With no good copy in either tier."""


@dataclass(frozen=True, slots=True)
class RecoverReport:
    rebuilt_catalog: bool
    kept_versions: int
    lost: list[tuple[str, int]]
    """Newly marked: run and version."""
    log_gap: str = ""
    """Describes the entries that the archive's log lacked, if any."""
    unknown: str = ""
    """If not empty, more may be gone than `lost` lists, and this says what."""


def version_info(fields: dict[str, Any]) -> VersionInfo:
    return VersionInfo(attributes=dict(fields.pop("attributes")), times=VersionTimes(**fields.pop("times")),
                       **fields)


def array_info(name: str, kind: int, bounds: tuple[Iterable[int], Iterable[int]],
               order: Literal["C", "F"]) -> ArrayInfo:
    return ArrayInfo(name, DTYPES[kind], Box(*bounds), order)
