"""One exception for each of the library's error codes."""


class Error(Exception):
    """Any failure of the store. `code` is the value of cairn::Errc in C++."""

    code: int


class Invalid(Error, ValueError):
    """A bad argument or configuration, or an object that is closed or from before a fork."""

    code = 1


class NotFound(Error, KeyError):
    """There surely is no such committed version, run, key or array."""

    code = 2

    def __str__(self) -> str:
        return Exception.__str__(self)  # KeyError would quote the sentence.


class Aborted(Error):
    """The version was aborted. Write it again with a higher attempt."""

    code = 3


class BufferFull(Error):
    """The version was aborted for lack of room."""

    code = 4


class Unavailable(Error):
    """The store did not answer in time. This says nothing about what it holds."""

    code = 5


class OutcomeUnknown(Error):
    """Contact was lost during a commit. Ask Run.outcome later."""

    code = 6


class Refused(Error):
    """Out of order, not persisted, another job's run, or not allowed."""

    code = 7


class Corrupt(Error):
    """Stored bytes failed their checksum and no good copy was found."""

    code = 8


class Lost(Error):
    """The version died with more nodes than parity covers."""

    code = 9


class IoError(Error, OSError):
    """The operating system reported a failure."""

    code = 10


BY_CODE = {kind.code: kind for kind in Error.__subclasses__()}
