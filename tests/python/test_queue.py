"""Gets that only queue."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import cairn

from .support import assert_same, noise, save


def test_the_wait_fills_and_returns_the_arrays_in_order(run: cairn.Run) -> None:
    a, b = noise(4, 5), noise(7, dtype="i4")
    queue = save(run, a=a, b=b).queue()
    held = np.zeros((6, 7))
    queue.get("b")
    queue.get("a", held[1:-1, 1:-1])
    queue.get("a")
    assert not held.any()
    for got, wanted in zip(queue.wait(), (b, a, a), strict=True):
        assert_same(got, wanted)
    assert_same(held[1:-1, 1:-1], a)
    assert queue.wait() == []


def test_a_failed_wait_keeps_its_gets_until_the_next_get(run: cairn.Run) -> None:
    queue = save(run, a=noise(3)).queue()
    queue.get("absent")
    for _ in range(2):
        with pytest.raises(cairn.NotFound, match="absent"):
            queue.wait()
    queue.get("a")
    got, = queue.wait()
    assert_same(got, noise(3))


def test_a_with_block_waits_and_a_dropped_queue_warns(run: cairn.Run) -> None:
    version = save(run, a=noise(3))
    out = np.zeros(3)
    with pytest.raises(ZeroDivisionError), version.queue() as queue:
        queue.get("a", out)
        raise ZeroDivisionError
    with pytest.warns(RuntimeWarning, match="nobody waited"):
        version.queue().get("a", out)
    assert not out.any()
    with version.queue() as queue:
        queue.get("a", out)
    assert_same(out, noise(3))


def test_a_get_during_another_threads_wait_is_not_dropped() -> None:
    def read(keys: list[Any], _: list[Any]) -> list[Any]:
        asked = list(keys)
        if asked == ["a"]:
            other.start()
            other.join(0.5)
        return asked

    queue = cairn.GetQueue(read)
    other = threading.Thread(target=queue.get, args=["b"])
    queue.get("a")
    assert queue.wait() == ["a"]
    other.join()
    assert queue.wait() == ["b"]


def leave_by_an_exception(queue: cairn.GetQueue) -> None:
    with pytest.raises(ZeroDivisionError), queue:
        queue.get("absent")
        raise ZeroDivisionError


def leave_after_a_failed_wait(queue: cairn.GetQueue) -> None:
    with queue, pytest.raises(cairn.NotFound):
        queue.get("absent")
        queue.wait()


def start_anew_after_a_failed_wait(queue: cairn.GetQueue) -> None:
    queue.get("absent")
    with pytest.raises(cairn.NotFound):
        queue.wait()
    queue.get("b")
    got, = queue.wait()
    assert_same(got, noise(4))


GIVING_UP = [leave_by_an_exception, leave_after_a_failed_wait, start_anew_after_a_failed_wait]


@pytest.mark.parametrize("give_up", GIVING_UP)
def test_a_thread_that_gives_up_leaves_the_gets_of_others(run: cairn.Run,
                                                          give_up: Callable[[cairn.GetQueue], None]) -> None:
    own, helpers = np.zeros(3), np.zeros(4)
    with ThreadPoolExecutor(1) as helper, ThreadPoolExecutor(1) as other:
        with save(run, a=noise(3), b=noise(4)).queue() as queue:
            queue.get("a", own)
            helper.submit(queue.get, "b", helpers).result()
            other.submit(give_up, queue).result()
    assert_same(own, noise(3))
    assert_same(helpers, noise(4))


def test_another_threads_failed_wait_does_not_end_a_block_in_silence(run: cairn.Run) -> None:
    queue = save(run, a=noise(3)).queue()
    with ThreadPoolExecutor(1) as other, pytest.raises(cairn.NotFound), queue:
        queue.get("absent")
        assert isinstance(other.submit(queue.wait).exception(), cairn.NotFound)


def test_a_pool_starts_a_new_list_for_the_thread_that_waits(run: cairn.Run) -> None:
    queue = save(run, a=noise(3)).queue()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(queue.get, "absent").result()
        with pytest.raises(cairn.NotFound):
            queue.wait()
        pool.submit(queue.get, "a").result()
    got, = queue.wait()
    assert_same(got, noise(3))
