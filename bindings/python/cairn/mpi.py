"""For mpi4py programs. Nothing here imports mpi4py or links MPI, so any build of them works."""

import sys
from typing import Any, Protocol

from . import _native
from ._errors import Invalid
from ._values import Participant

__all__ = ["Communicator", "participant"]


class Communicator(Protocol):
    """What is used of an mpi4py.MPI.Intracomm."""

    def Get_rank(self) -> int: ...

    def Get_size(self) -> int: ...

    def Is_inter(self) -> bool: ...

    def bcast(self, obj: Any, root: int = ...) -> Any: ...


def participant(comm: Communicator, *, attempt: int = 0, take_over: bool = False) -> Participant:
    """This process as a rank of `comm`. Collective. The result holds nothing of MPI's.

    The job token is random for each launch, and always the same for one communicator. It is also the same for
    different communicators, if the first call was on one that contains them all, such as COMM_WORLD.
    """
    if not hasattr(comm, "bcast"):
        raise TypeError(f"expected a cairn.Participant or a communicator, not {type(comm).__name__}")
    if not comm:
        raise Invalid("the communicator is MPI.COMM_NULL")
    if comm.Is_inter():
        raise Invalid("an intercommunicator has two ranks 0; merge it first")
    if (mpi := sys.modules.get("mpi4py.MPI")) and mpi.COMM_WORLD.Get_size() == 1:
        _native.check_world_of_one()
    token, root = comm.bcast((_native.token_to_offer(), _native.own_root()), root=0)
    _native.note_root(token, comm.Get_rank(), root)
    return Participant(comm.Get_rank(), comm.Get_size(), token, attempt, take_over)
