"""One simulation's series of versions."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal, Self

import numpy as np

from . import _native, mpi
from ._errors import NotFound, Refused
from ._family import Family
from ._series import Series, series
from ._transaction import Transaction
from ._values import (DTYPES, Advice, Box, DrainRule, Name, Participant, PruneReport, Retention, Sample,
                      VerifyReport, VersionInfo, version_info)
from ._version import Version

History = Literal["check", "trust", "branch", "afresh"]


def _participant(me: Participant | mpi.Communicator) -> Participant:
    return me if isinstance(me, Participant) else mpi.participant(me)


class Run:
    """After begin or restart, the job counts as a live writer of the run until this is closed or dropped."""

    def __init__(self, native: _native.Run, family: Family):
        self._native = family.adopt(native)
        self._family = family
        self.name = native.name()

    def begin_next(self, me: Participant | mpi.Communicator = Participant(), *,
                   step: int | None = None, time: float | None = None, base: int | None = None,
                   attributes: Mapping[str, str] | None = None, agreed: Mapping[str, str] | None = None,
                   deadline: float | None = 60, when_full: Literal["wait", "refuse"] = "wait",
                   room_wait: float | None = 3600, allow_empty: bool = False, reuse: int = 0,
                   history: History = "check", from_: int | None = None) -> Transaction:
        """As begin, under an ID that the store gives to all ranks of the job. It is the transaction's `id`.

        Several ranks must give the step, and those that differ never share a version.
        """
        native = self._native.begin(None, _participant(me), deadline, when_full, room_wait,
                                    dict(attributes or {}), step, time, base, dict(agreed or {}), history,
                                    bool(allow_empty), reuse, from_)
        return Transaction(native, self._family, self.name)

    def begin(self, version: int, me: Participant | mpi.Communicator = Participant(), *,
              step: int | None = None, time: float | None = None, base: int | None = None,
              attributes: Mapping[str, str] | None = None, agreed: Mapping[str, str] | None = None,
              deadline: float | None = 60, when_full: Literal["wait", "refuse"] = "wait",
              room_wait: float | None = 3600, allow_empty: bool = False, reuse: int = 0,
              history: History = "check", from_: int | None = None) -> Transaction:
        """Opens this rank's part of a version. With a communicator as `me`, the call is collective.

        The version has the blocks and boxes of `base` unless it puts or erases them. It has all ranks'
        attributes. Ranks that give different values for a name in `agreed` abort the version.
        `deadline` is how long any rank may go without progress, and `room_wait` how long the version may wait
        for room in all. Raises Refused if the ID is not above the newest, or another job has the run.
        A version with no bytes is aborted if the newest fit one has some, unless `allow_empty` is true.
        With `reuse`, unchanged blocks refer to the bytes of up to that many of the job's last versions.

        Also raises Refused if the job has not the restart point's state, as far as the store has seen, or the
        step falls. `from_` names the version that this one continues. `history` is "trust" if the job has
        that state by other means, "branch" to go back, and "afresh" to continue nothing.
        """
        if version is None:
            raise TypeError("the version must be an integer; begin_next has the store choose it")
        native = self._native.begin(version, _participant(me), deadline, when_full, room_wait,
                                    dict(attributes or {}), step, time, base, dict(agreed or {}), history,
                                    bool(allow_empty), reuse, from_)
        return Transaction(native, self._family, self.name)

    def restart(self, me: Participant | mpi.Communicator = Participant()) -> Version | None:
        """Claims the run and opens its restart point, the same for all ranks.

        None only if there surely is no version. Several ranks wait for each other here, which aborts their
        unfinished versions. Raises Refused if some do not come within the timeout, or if no version on
        the line is fit.
        """
        native = self._native.restart(_participant(me))
        return None if native is None else Version(native, self._family, self.name)

    def peek(self, me: Participant | mpi.Communicator = Participant()) -> Version | None:
        """As restart, but it claims and aborts nothing. Prunes spare the version while it is open."""
        native = self._native.peek(_participant(me))
        return None if native is None else Version(native, self._family, self.name)

    def newest(self) -> int | None:
        """None only if there surely is no committed version."""
        return self._native.newest()

    def newest_fit(self) -> int | None:
        """The restart point. Raises Refused if there are versions and every one is unfit or abandoned."""
        return self._native.newest_fit()

    def at_step(self, step: int) -> int:
        """The newest fit version with that step that is not abandoned. Raises NotFound if there is none."""
        return self._native.at_step(step)

    def open(self, version: int | None = None) -> Version:
        """A committed version. Raises NotFound if there is none such.

        By default it is the newest, which raises Refused if it is unfit.
        """
        if version is not None:
            return Version(self._native.open(version), self._family, self.name)
        if (version := self.newest()) is None:
            self.versions()  # Raises if there is no such run.
            raise NotFound(f"run {self.name!r} has no committed version")
        try:
            newest = self.open(version)
        except NotFound:  # A later version has let it be pruned.
            return self.open()
        if newest.info.unfit:
            newest.close()
            raise Refused(f"version {version}, the newest of run {self.name!r}, is unfit; "
                          "open newest_fit(), or name its ID")
        return newest

    def wait_next(self, after: int | None = None, timeout: float | None = None) -> int | None:
        """The lowest committed version above `after`, or None if the timeout passed first."""
        return self._native.wait_next(after, timeout)

    def follow(self, after: int | None = None, timeout: float | None = None) -> Iterator[Version]:
        """Opens each version above `after` as it commits. Ends when `timeout` passes with no new one."""
        while (after := self.wait_next(after, timeout)) is not None:
            try:
                version = self.open(after)
            except NotFound:
                continue  # It has just been pruned.
            yield version

    def versions(self) -> list[VersionInfo]:
        """Every ID's latest attempt, in ID order. Raises NotFound if the run was never written."""
        return [version_info(fields) for fields in self._native.versions()]

    def history(self, array: Name, at: Iterable[int], first: int = 0,
                last: int | None = None) -> list[Sample]:
        """One cell in each committed version from `first` to `last` that is not abandoned, in ID order.

        Raises NotFound if there are such versions and none has the array.
        """
        return [Sample(version_info(fields), None if raw is None else np.frombuffer(raw, DTYPES[kind]).item())
                for fields, kind, raw in self._native.history(array, at, first, last)]

    def history_cells(self, array: Name, cells: Iterable[Iterable[int]], first: int = 0,
                      last: int | None = None) -> Series:
        """As `history`, for many cells at once. The values have a row for each version, and a column for each
        cell.

        Raises Invalid if the array's type differs between those versions.
        """
        starts = [tuple(cell) for cell in cells]
        ones = [1] * len(starts[0]) if starts else []
        return series(self._native.history_many(array, starts, ones, first, last), (len(starts),))

    def history_region(self, array: Name, region: Box, first: int = 0, last: int | None = None) -> Series:
        """As `history_cells`. The values have an axis for the versions, and then the region's."""
        if not isinstance(region, Box):
            raise TypeError("a region must be a cairn.Box")
        found = self._native.history_many(array, [region.start], region.count, first, last)
        return series(found, region.count)

    def advise(self, nbytes: int) -> Advice:
        """Whether a version of this many bytes, from all ranks together, would now have to wait for room."""
        return Advice(**self._native.advise(nbytes))

    def outcome(self, version: int, job: Name = "", attempt: int | None = None) -> VersionInfo:
        """How a job's attempt ended: by default, this Store's latest. Raises NotFound if it never began."""
        return version_info(self._native.outcome(version, job, attempt))

    def abort(self, version: int, reason: str = "aborted on request") -> None:
        """Aborts an open version. Raises Refused if it has committed."""
        self._native.abort(version, reason)

    def mark(self, version: int, *, unfit: bool | None = None, pinned: bool | None = None) -> None:
        """Sets or clears the marks that are given. Restart skips the unfit, and prune spares the pinned."""
        self._native.mark(version, unfit, pinned)

    def prune(self, *, keep_last: int = 0, keep_every: int = 0, keep_within: float = 0,
              dry_run: bool = False) -> PruneReport:
        """Deletes the versions that this Retention does not keep. Raises Invalid if it keeps nothing."""
        return PruneReport(**self._native.prune(Retention(keep_last, keep_every, keep_within), dry_run))

    def set_retention(self, rule: Retention | None) -> None:
        """Has the cluster prune the run by this rule from now on. None ends that."""
        self._native.set_retention(rule)

    def retention(self) -> Retention | None:
        fields = self._native.retention()
        return None if fields is None else Retention(**fields)

    def set_drain_rule(self, rule: DrainRule | None) -> None:
        """Lets versions commit faster than the archive takes them. With None, all are persisted."""
        self._native.set_drain_rule(rule)

    def drain_rule(self) -> DrainRule | None:
        fields = self._native.drain_rule()
        return None if fields is None else DrainRule(**fields)

    def persist(self, version: int, timeout: float | None = None, *, first: bool = False) -> bool:
        """Whether the version is in the archive, after waiting up to `timeout` for that.

        With `first`, it goes ahead of the run's older versions.
        """
        return self._native.persist(version, timeout, first)

    def evict(self, version: int) -> None:
        """Drops a version from the buffer. Raises Refused unless it is persisted."""
        self._native.evict(version)

    def stage(self, version: int) -> None:
        """Brings an evicted version back. Raises BufferFull if unpersisted data leaves it no room."""
        self._native.stage(version)

    def verify(self, version: int) -> VerifyReport:
        """Checks every checksum of the version in both tiers. Damage in the buffer is then repaired."""
        return VerifyReport(**self._native.verify(version))

    def close(self) -> None:
        """Lets another job have the run. What was opened through it stays usable."""
        self._native.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return self._family.origin.run, (self.name,)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<cairn.Run {self.name!r}>"
