"""Arrays in a GPU's memory, which have a `__cuda_array_interface__`. See docs/guides/devices.md."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any, Protocol, TypeAlias

import numpy as np

from ._cuda import idle_context_of
from ._errors import Invalid

Copy: TypeAlias = Callable[[int, int, int, bool], object]
_CUDA_KINDS = (2, 3, 13)  # DLPack's numbers for its device, pinned and managed memory.


class DeviceArray(Protocol):
    """Such as CuPy's, PyTorch's, Numba's and JAX's."""

    @property
    def __cuda_array_interface__(self) -> dict[str, Any]: ...


@dataclass(frozen=True)
class OnDevice:
    """A device array with a copy function of the caller's, which takes the place of NVIDIA's driver.

    `copy(to, source, size, to_device)` gets addresses. It must come after the device's earlier work, and be
    complete on return. It fails by raising, or by returning a status other than 0.
    """

    values: Any
    copy: Copy

    @property
    def __cuda_array_interface__(self) -> dict[str, Any]:
        return dict(self.values.__cuda_array_interface__)


class _Addresses(np.ndarray[Any, Any]):
    """Tells the library where the elements are. Nothing may look at them, not even a debugger."""

    def __repr__(self) -> str:
        return f"<{self.dtype} of shape {self.shape} on a device>"

    __str__ = __repr__


def locate(values: Any) -> tuple[Any, Copy | None]:
    """What to give the library as the memory and, unless that is the host's, the function that reaches it."""
    interface = getattr(values, "__cuda_array_interface__", None)
    if interface is None:
        return values, None
    if interface.get("mask") is not None:
        raise Invalid("the device array has a mask, and a mask is not stored")
    tensor = values.values if isinstance(values, OnDevice) else values
    # PyTorch's interface omits these.
    if any(getattr(tensor, flag, bool)() for flag in ("is_conj", "is_neg")):
        raise Invalid("the tensor's signs differ from its memory's; use .resolve_conj().resolve_neg()")
    if any(odd in str(getattr(tensor, "dtype", "")) for odd in ("bfloat", "float8")):
        raise Invalid(f"the store has no type for {tensor.dtype}; use a .view() of integers")
    if np.dtype(interface["typestr"]).kind not in "biufc":
        raise Invalid(f"the device array has elements of type {interface['typestr']!r}, but they must be "
                      "numbers or booleans; use a view of those")
    fields = {"version": 3, "shape": tuple(interface["shape"]), "typestr": interface["typestr"]}
    if 0 in fields["shape"]:
        return np.empty(fields["shape"], fields["typestr"]), None
    strides = interface.get("strides")
    fields.update(data=tuple(interface["data"]), strides=strides and tuple(strides))
    getattr(tensor, "block_until_ready", bool)()  # JAX may not yet have given its work to any stream.
    if isinstance(values, OnDevice):
        copy = values.copy
    elif hasattr(values, "__dlpack_device__") and values.__dlpack_device__()[0] not in _CUDA_KINDS:
        raise Invalid("the array is not on one of NVIDIA's devices; give a copy function with cairn.OnDevice")
    else:
        copy = idle_context_of(interface["data"][0], interface.get("stream"))
    return np.asarray(SimpleNamespace(__array_interface__=fields, owner=values)).view(_Addresses), copy


def any_on_device(arrays: Iterable[object]) -> bool:
    return any(hasattr(values, "__cuda_array_interface__") for values in arrays)


def by_device(reads: Iterable[tuple[Any, ...]]) -> dict[Copy | None, list[Any]]:
    """Groups tuples that end in an array, which is located."""
    groups: dict[Copy | None, list[Any]] = {}
    for *what, values in reads:
        memory, copy = locate(values)
        groups.setdefault(copy, []).append((*what, memory))
    return groups
