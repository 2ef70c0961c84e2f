"""Arrays on a GPU: a stand-in's, and CuPy's and PyTorch's where $CAIRN_TEST_GPU is set."""

import ctypes
import importlib
import mmap
import os
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import pytest

import cairn

ROOM = 256 << 20


class Driver:
    """Stands in for NVIDIA's. Its addresses cannot be touched, and it does all work as late as it may."""

    def __init__(self) -> None:
        self.memory = np.frombuffer(mmap.mmap(-1, 2 * ROOM), np.uint8)
        self.first = self.memory.ctypes.data
        assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(self.first), ctypes.c_size_t(ROOM), 0) == 0
        self.used = ROOM
        self.contexts: list[int] = []
        self.kernels: list[Callable[[], object]] = []
        self.copies: list[Callable[[], object]] = []
        self.foreign_streams: dict[int, Callable[[], object]] = {}
        self.status = 0

    def upload(self, values: Any) -> "Standin":
        inside = self.memory[self.used:self.used + values.nbytes].view(values.dtype).reshape(values.shape)
        inside[...] = values
        self.used += values.nbytes // 256 * 256 + 256
        return Standin(inside)

    def cuPointerGetAttribute(self, *_: Any) -> None:
        """Leaves it at device 0 and no context."""

    cuDeviceGet = cuPointerGetAttribute

    def cuDevicePrimaryCtxRetain(self, context: Any, _: Any) -> None:
        context._obj.value = 77

    def cuCtxPushCurrent_v2(self, context: Any) -> None:
        self.contexts.append(context.value)

    def cuCtxPopCurrent_v2(self, _: Any) -> None:
        self.contexts.pop()

    def cuCtxSynchronize(self) -> None:
        while self.kernels:
            self.kernels.pop(0)()

    def cuStreamSynchronize(self, stream: Any) -> None:
        if stream is not None:
            self.foreign_streams.pop(stream.value)()
        while self.copies:
            self.copies.pop(0)()

    def cuMemcpy(self, to: Any, source: Any, size: Any) -> int:
        assert self.contexts == [77]
        if to.value - self.first in range(ROOM):
            sent = ctypes.string_at(source, size.value)
            self.copies.append(lambda: ctypes.memmove(to.value + ROOM, sent, len(sent)))
        else:
            ctypes.memmove(to, source.value + ROOM, size.value)
        return self.status


class Standin:
    def __init__(self, inside: Any, **changes: Any):
        self.inside = inside
        self.__cuda_array_interface__ = {**inside.__array_interface__,
                                         "data": (inside.ctypes.data - ROOM, False), **changes}

    def __getitem__(self, index: Any) -> "Standin":
        return Standin(self.inside[index])

    @property
    def T(self) -> "Standin":
        return Standin(self.inside.T)


class Gpu(NamedTuple):
    upload: Callable[[Any], Any]
    download: Callable[[Any], Any]
    fill_late: Callable[[Any, int], object]
    """Returns before the array is filled, on a stream that no other waits for."""


def with_cupy(cupy: Any) -> Gpu:
    stream = cupy.cuda.Stream(non_blocking=True)
    late = cupy.ElementwiseKernel("float64 x", "float64 y",
                                  "for (auto t = clock64(); clock64() - t < 500000000;) {} y = x", "late")

    def fill_late(array: Any, value: int) -> None:
        cupy.cuda.Device().synchronize()
        with stream:
            late(float(value), array)
    return Gpu(cupy.asarray, cupy.asnumpy, fill_late)


def with_torch(torch: Any) -> Gpu:
    def fill_late(array: Any, value: int) -> None:
        array.clone().fill_(value)  # Loading a kernel waits for those that run.
        with torch.cuda.stream(torch.cuda.Stream()):
            torch.cuda._sleep(500_000_000)
            array.fill_(value)
    return Gpu(lambda values: torch.tensor(values, device="cuda"), lambda array: array.cpu().numpy(),
               fill_late)


@pytest.fixture
def driver(monkeypatch: pytest.MonkeyPatch) -> Any:
    module = importlib.import_module("cairn._cuda")
    standin = Driver()
    monkeypatch.setattr(module, "_driver", lambda: standin)
    monkeypatch.setattr(module, "_primary_context", module._primary_context.__wrapped__)
    return standin


@pytest.fixture(params=["standin", "cupy", "torch"] if os.environ.get("CAIRN_TEST_GPU") else ["standin"])
def gpu(request: pytest.FixtureRequest) -> Gpu:
    if request.param != "standin":
        return (with_cupy if request.param == "cupy" else with_torch)(importlib.import_module(request.param))
    driver = request.getfixturevalue("driver")
    return Gpu(driver.upload, lambda array: array.inside,
               lambda array, value: driver.kernels.append(lambda: array.inside.fill(value)))


def test_blocks_and_boxes_go_and_come_back(run: cairn.Run, gpu: Gpu) -> None:
    values = np.random.default_rng(1).random((700, 600))
    array = gpu.upload(values)
    with run.begin(1) as tx:
        tx.put("all", array, copy=False)
        tx.put_many({"turned": array.T, "host": values[0], "none": array[:0],
                     "one": gpu.upload(np.array(3, np.int16))})
        tx.put_box("u", (2, 2), array[2:-2, 2:-2])
    version = run.open(1)
    assert np.array_equal(version.get("turned"), values.T)
    assert version["none"].shape == (0, 600) and version.get("one").tolist() == [3]

    out = gpu.upload(np.zeros_like(values))
    assert version.get("all", out) is out and np.array_equal(gpu.download(out), values)

    out, row = gpu.upload(np.zeros_like(values)), np.zeros(600)
    version.get_many({"turned": out.T, "host": row})
    assert np.array_equal(gpu.download(out), values) and np.array_equal(row, values[0])
    version.read_into([("all", 4800, out[0])])
    assert np.array_equal(gpu.download(out)[0], values[1])

    for region in (None, cairn.Box((0, 0), values.shape)):
        out = gpu.upload(np.full_like(values, -1))
        read = version.array("u").read(region, out if region else out[2:-2, 2:-2], allow_gaps=True)
        assert bool(read.uncovered) == bool(region)
        assert np.array_equal(gpu.download(out), np.pad(values[2:-2, 2:-2], 2, constant_values=-1))


def test_a_call_comes_after_the_work_of_any_stream(run: cairn.Run, gpu: Gpu) -> None:
    array = gpu.upload(np.zeros(1000))
    tx = run.begin(1)
    gpu.fill_late(array, 1)
    tx.put("a", array)
    commit = tx.commit_async()
    gpu.fill_late(array, 2)
    commit.wait()
    run.open(1).get("a", array)
    with run.begin(2) as tx:
        tx.put("a", array)
    assert (run.open(1).get("a") == 1).all() and (run.open(2).get("a") == 1).all()


def test_a_put_comes_after_the_named_stream_of_another_device(run: cairn.Run, driver: Driver) -> None:
    inside = driver.upload(np.zeros(10)).inside
    driver.foreign_streams[1 << 40] = lambda: inside.fill(1)
    with run.begin(1) as tx:
        tx.put("a", Standin(inside, stream=1 << 40))
    assert (run.open(1).get("a") == 1).all()


def test_a_put_comes_after_work_that_no_stream_has_yet(run: cairn.Run, driver: Driver) -> None:
    class Jax(Standin):
        def block_until_ready(self) -> None:
            self.inside.fill(1)

    with run.begin(1) as tx:
        tx.put("a", Jax(driver.upload(np.zeros(10)).inside))
    assert (run.open(1).get("a") == 1).all()


def test_a_failed_copy_aborts(run: cairn.Run, driver: Driver) -> None:
    def raises(*_: object) -> None:
        raise KeyError("gone")

    array = driver.upload(np.zeros(10))
    driver.status = 700
    cases: list[Any] = [(array, cairn.IoError, "CUDA error 700"),
                        (cairn.OnDevice(array, raises), KeyError, "gone"),
                        (cairn.OnDevice(array, lambda *_: 1), cairn.IoError, "copy function")]
    for version, (values, error, words) in enumerate(cases, 1):
        tx = run.begin(version)
        with pytest.raises(error, match=words):
            tx.put("a", values)
        with pytest.raises(cairn.Aborted):
            tx.commit()


def test_what_cannot_be_reached_or_stored_is_refused(run: cairn.Run, driver: Driver) -> None:
    class Amd(Standin):
        def __dlpack_device__(self) -> tuple[int, int]:
            return 10, 0

    class Conjugate(Standin):
        def is_conj(self) -> bool:
            return True

    def copy(to: int, source: int, size: int, to_device: bool) -> None:
        ctypes.memmove(to + ROOM * to_device, source + ROOM * (not to_device), size)

    inside = driver.upload(np.arange(4.0)).inside
    refused: list[Any] = [Amd(inside), Standin(inside, mask=inside), Standin(inside, typestr="|O"),
                          Standin(inside, typestr="<f16"), Standin(inside, typestr=">f8"), Conjugate(inside),
                          cairn.OnDevice(Conjugate(inside), copy)]
    with run.begin(1) as tx:
        for values in refused:
            with pytest.raises(cairn.Invalid):
                tx.put("a", values)
        tx.put("a", cairn.OnDevice(Amd(inside), copy))
    with pytest.raises(ValueError, match="read-only"):
        run.open(1).get("a", Standin(inside, data=(driver.first, True)))
    run.open(1).get("a", cairn.OnDevice(Amd(inside[::-1]), copy))
    assert inside.tolist() == [3, 2, 1, 0]
