"""The client of the Cairn checkpoint store.

    run = cairn.connect().run("supernova")
    with run.begin_next(step=213) as tx:
        tx.put("density", density)
    plane = run.open(tx.id)["density"][:, :, 17]
"""

from . import mpi
from ._array import Array, ArrayView, Region
from ._block import Block
from ._device import DeviceArray, OnDevice
from ._errors import (Aborted, BufferFull, Corrupt, Error, Invalid, IoError, Lost, NotFound, OutcomeUnknown,
                      Refused, Unavailable)
from ._export import export
from ._native import VERSION as __version__
from ._queue import GetQueue
from ._run import Run
from ._series import Series
from ._status import (Activity, AwaitedRanks, ClusterStatus, DrainStatus, Exposure, NodeStatus, OpenStatus,
                      PrefixUsage, RoomStatus, RunStatus, Usage)
from ._store import Store, connect, open_archive
from ._transaction import Commit, Transaction
from ._values import (Advice, ArrayInfo, Box, DrainRule, Participant, PruneReport, RecoverReport, Retention,
                      Sample, VerifyReport, VersionInfo, VersionTimes, WriteStats)
from ._version import Version

__all__ = [
    "Aborted", "Activity", "Advice", "Array", "ArrayInfo", "ArrayView", "AwaitedRanks", "Block", "Box",
    "BufferFull", "ClusterStatus", "Commit", "Corrupt", "DeviceArray", "DrainRule", "DrainStatus", "Error",
    "Exposure", "GetQueue", "Invalid", "IoError", "Lost", "NodeStatus", "NotFound", "OnDevice", "OpenStatus",
    "OutcomeUnknown", "Participant", "PrefixUsage", "PruneReport", "RecoverReport", "Refused", "Region",
    "Retention", "RoomStatus", "Run", "RunStatus", "Sample", "Series", "Store", "Transaction", "Unavailable",
    "Usage", "VerifyReport", "Version", "VersionInfo", "VersionTimes", "WriteStats", "__version__", "connect",
    "export", "mpi", "open_archive",
]

# Tracebacks and help() then show the public names.
for _name in __all__:
    if isinstance(_public := globals()[_name], type):
        _public.__module__ = __name__
