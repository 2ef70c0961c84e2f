"""What Store.status returns. Times are seconds."""

from dataclasses import dataclass
from typing import Any, Literal

from ._values import VersionInfo, VersionTimes, version_info


@dataclass(frozen=True, slots=True)
class AwaitedRanks:
    """Consecutive ranks that have not finished, all on one host or all yet to arrive."""

    first: int
    last: int
    arrived: bool
    host: str
    idle: float


@dataclass(frozen=True, slots=True)
class OpenStatus:
    run: str
    version: int
    job: str
    waiting_for: Literal["ranks", "room", "nodes", "index", "repair", "lower_version"]
    why: str
    age: float
    room_wait: float
    claimed_bytes: int
    ranks: int
    arrived: int
    finished: int
    awaited: list[AwaitedRanks]
    """The 16 that have been idle longest."""
    step: int | None


@dataclass(frozen=True, slots=True)
class Usage:
    """What runs take. Quotas go by the same figures."""

    buffer_bytes: int
    """The room of open and unpersisted versions, so with parity."""
    archive_bytes: int
    """What readable versions store, from their commits on."""
    draining_bytes: int
    """The part of that in versions that are not yet persisted."""


@dataclass(frozen=True, slots=True)
class PrefixUsage:
    prefix: str
    """Empty for all runs."""
    runs: int
    usage: Usage
    buffer_quota: int | None
    archive_quota: int | None


@dataclass(frozen=True, slots=True)
class RunStatus:
    run: str
    job: str
    versions: int
    unpersisted_versions: int
    newest_committed: int | None
    newest_persisted: int | None
    times: VersionTimes
    """Of the newest committed version."""
    oldest_unpersisted: float
    """How long ago that one committed."""
    usage: Usage
    committed_step: int | None
    """Of `newest_committed`."""
    persisted_step: int | None


@dataclass(frozen=True, slots=True)
class Exposure:
    """An unpersisted version that is not known to have all its shards."""

    run: str
    version: int
    spare_nodes: int | None
    """How many more may fail. None while that is being checked."""
    trouble: str


@dataclass(frozen=True, slots=True)
class RoomStatus:
    """The writers' room, in disk bytes with parity."""

    limit_bytes: int
    unpersisted_bytes: int
    open_bytes: int
    free_bytes: int


@dataclass(frozen=True, slots=True)
class DrainStatus:
    left_bytes: int
    bytes_per_s: int
    time_left: float | None
    stalled: bool


@dataclass(frozen=True, slots=True)
class Activity:
    """Its lists hold only runs that the caller may read."""

    now: float
    room: RoomStatus
    drain: DrainStatus
    run_count: int
    runs: list[RunStatus]
    open: list[OpenStatus]
    exposed: list[Exposure]
    timeline: list[tuple[str, VersionInfo]]
    """Recent attempts with their runs, in the order of opening."""
    prefixes: list[PrefixUsage]


@dataclass(frozen=True, slots=True)
class NodeStatus:
    node: int
    address: str
    reachable: bool
    serving: bool
    problem: str
    needs_operator: bool
    catalog_member: bool
    capacity_bytes: int
    used_bytes: int
    unpersisted_bytes: int
    archive_bytes_read: int
    archive_bytes_written: int
    archive_reads: int
    page: str
    """The address of its status page, if it has one."""
    lost_disks: list[str]
    """Why each failed. It serves on with the others."""
    host: str
    rack: str
    leaving: bool
    needs_recovery: bool
    """It needs an operator, and the cure is `cairn recover`."""


@dataclass(frozen=True, slots=True)
class ClusterStatus:
    healthy: bool
    """Every node serves, the catalog is at full strength, and nothing awaits repair."""
    coordinator: int | None
    nodes: list[NodeStatus]
    problems: list[str]
    open_versions: int
    unpersisted_versions: int
    drain_backlog_bytes: int
    versions_awaiting_repair: int
    activity: Activity
    """Empty without a coordinator."""
    survives: str
    """The loss of any one "node", "host" or "rack". Empty if that is not assured."""
    changes: list[str]
    """Nodes that are being retired or replaced, and what each waits for."""
    parity: int
    """Of new versions. 0 with no coordinator."""


def _activity(fields: dict[str, Any]) -> Activity:
    return Activity(
        room=RoomStatus(**fields.pop("room")),
        drain=DrainStatus(**fields.pop("drain")),
        runs=[RunStatus(times=VersionTimes(**run.pop("times")), usage=Usage(**run.pop("usage")), **run)
              for run in fields.pop("runs")],
        prefixes=[PrefixUsage(usage=Usage(**one.pop("usage")), **one) for one in fields.pop("prefixes")],
        open=[OpenStatus(awaited=[AwaitedRanks(**ranks) for ranks in one.pop("awaited")], **one)
              for one in fields.pop("open")],
        exposed=[Exposure(**one) for one in fields.pop("exposed")],
        timeline=[(run, version_info(info)) for run, info in fields.pop("timeline")],
        **fields)


def cluster_status(fields: dict[str, Any]) -> ClusterStatus:
    return ClusterStatus(nodes=[NodeStatus(**node) for node in fields.pop("nodes")],
                         activity=_activity(fields.pop("activity")), **fields)
