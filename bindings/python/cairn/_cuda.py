"""Copies through NVIDIA's driver, which a process that has a CUDA array has already loaded."""

import ctypes
from collections.abc import Iterator
from contextlib import contextmanager
from ctypes import byref, c_int, c_size_t, c_void_p
from dataclasses import dataclass
from functools import cache

from ._errors import IoError

_POINTER_CONTEXT = 1
_POINTER_DEVICE_ORDINAL = 9
_DEFAULT_STREAMS = (None, 0, 1, 2)


@cache
def _driver() -> ctypes.CDLL:
    try:
        return ctypes.CDLL("libcuda.so.1")
    except OSError as error:
        raise IoError(f"a device array needs NVIDIA's driver, or else cairn.OnDevice: {error}") from None


def _call(name: str, *arguments: object) -> None:
    if code := getattr(_driver(), name)(*arguments):
        raise IoError(f"{name} failed with CUDA error {code}")


@dataclass(frozen=True)
class Context:
    """Is called as a copy function."""

    handle: int

    @contextmanager
    def current(self) -> Iterator[None]:
        _call("cuCtxPushCurrent_v2", c_void_p(self.handle))
        try:
            yield
        finally:
            _call("cuCtxPopCurrent_v2", byref(c_void_p()))

    def __call__(self, to: int, source: int, size: int, to_device: bool) -> None:
        with self.current():
            _call("cuMemcpy", c_void_p(to), c_void_p(source), c_size_t(size))
            if to_device:  # The bytes may only have reached the driver's own buffer.
                _call("cuStreamSynchronize", None)


@cache
def _primary_context(ordinal: int) -> int:
    device, context = c_int(), c_void_p()
    _call("cuDeviceGet", byref(device), ordinal)
    _call("cuDevicePrimaryCtxRetain", byref(context), device)
    return context.value or 0


def idle_context_of(address: int, stream: int | None) -> Context:
    """Waits for all its streams, since PyTorch does not say which of them works on an array."""
    owner, ordinal = c_void_p(), c_int()
    _call("cuPointerGetAttribute", byref(ordinal), _POINTER_DEVICE_ORDINAL, c_void_p(address))
    _call("cuPointerGetAttribute", byref(owner), _POINTER_CONTEXT, c_void_p(address))
    context = Context(owner.value or _primary_context(ordinal.value))  # Memory from a pool has no owner.
    with context.current():
        if stream not in _DEFAULT_STREAMS:  # It may be another device's.
            _call("cuStreamSynchronize", c_void_p(stream))
        _call("cuCtxSynchronize")
    return context
