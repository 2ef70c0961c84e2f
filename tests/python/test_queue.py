"""Gets that only queue."""

import asyncio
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


def leave_by_a_failed_wait(queue: cairn.GetQueue) -> None:
    with pytest.raises(cairn.NotFound), queue:
        queue.get("absent")


def leave_after_a_second_list(queue: cairn.GetQueue) -> None:
    with pytest.raises(ZeroDivisionError), queue:
        queue.get("absent")
        pytest.raises(cairn.NotFound, queue.wait)
        queue.get("b")
        raise ZeroDivisionError


@pytest.mark.parametrize("leave", [leave_by_an_exception, leave_by_a_failed_wait, leave_after_a_second_list])
def test_a_block_that_fails_leaves_the_gets_of_others(run: cairn.Run,
                                                      leave: Callable[[cairn.GetQueue], None]) -> None:
    own, helpers = np.zeros(3), np.zeros(4)
    with ThreadPoolExecutor(1) as helper, ThreadPoolExecutor(1) as other:
        with save(run, a=noise(3), b=noise(4)).queue() as queue:
            queue.get("a", own)
            helper.submit(queue.get, "b", helpers).result()
            other.submit(leave, queue).result()
    assert_same(own, noise(3))
    assert_same(helpers, noise(4))


@pytest.mark.parametrize("helped", ["get", "wait"])
def test_a_get_starts_a_new_list_whichever_thread_has_waited(run: cairn.Run, helped: str) -> None:
    def call(name: str, *keys: str) -> Any:
        with ThreadPoolExecutor(1) as helper:
            method = getattr(queue, name)
            return helper.submit(method, *keys).result() if name == helped else method(*keys)

    with save(run, a=noise(3)).queue() as queue:
        call("get", "absent")
        pytest.raises(cairn.NotFound, call, "wait")
        if helped == "wait":  # The block cannot know that it has heard of that failure.
            call("get", "a")
            pytest.raises(cairn.NotFound, call, "wait")
            queue.clear()
        call("get", "a")
        got, = call("wait")
    assert_same(got, noise(3))


def test_a_task_that_fails_leaves_the_gets_of_another(run: cairn.Run) -> None:
    queue, out = save(run, a=noise(3)).queue(), np.zeros(3)

    async def fail() -> None:
        leave_by_an_exception(queue)

    async def read() -> None:
        with queue:
            queue.get("a", out)
            await asyncio.create_task(fail())

    asyncio.run(read())
    assert_same(out, noise(3))


def test_an_inner_block_that_fails_leaves_the_outer_ones_gets(run: cairn.Run) -> None:
    out = np.zeros(3)
    with save(run, a=noise(3)).queue() as queue:
        queue.get("a", out)
        leave_by_an_exception(queue)
    assert_same(out, noise(3))


def test_a_get_starts_a_new_list_in_an_inner_block(run: cairn.Run) -> None:
    with save(run, a=noise(3)).queue() as queue, queue:
        queue.get("absent")
        pytest.raises(cairn.NotFound, queue.wait)
        queue.get("a")
        got, = queue.wait()
    assert_same(got, noise(3))


def test_an_inner_block_that_fails_drops_its_helpers_gets(run: cairn.Run) -> None:
    with ThreadPoolExecutor(1) as helper, save(run, a=noise(3)).queue() as queue:
        with pytest.raises(ZeroDivisionError), queue:
            helper.submit(queue.get, "absent").result()
            raise ZeroDivisionError
        queue.get("a")
        got, = queue.wait()
    assert_same(got, noise(3))


@pytest.mark.parametrize("own_keys", [["absent"], []])
def test_a_block_hears_of_a_wait_that_failed_in_another_thread(run: cairn.Run, own_keys: list[str]) -> None:
    queue, out = save(run, a=noise(3)).queue(), np.zeros(3)
    with ThreadPoolExecutor(1) as other, pytest.raises(cairn.NotFound, match="absent"), queue:
        queue.get("a", out)
        for key in own_keys:
            other.submit(queue.get, key).result()
        if not own_keys:
            queue.get("absent")
        assert isinstance(other.submit(queue.wait).exception(), cairn.NotFound)
        other.submit(queue.get, "a").result()


def test_a_thread_in_no_block_hears_that_its_get_was_dropped(run: cairn.Run) -> None:
    queue = save(run, a=noise(3)).queue()
    queue.get("a", np.zeros(3))
    with ThreadPoolExecutor(1) as other:
        other.submit(queue.get, "absent").result()
        assert isinstance(other.submit(queue.wait).exception(), cairn.NotFound)
        other.submit(queue.get, "a").result()
        assert len(other.submit(queue.wait).result()) == 1
    pytest.raises(cairn.NotFound, queue.wait)
    assert queue.wait() == []


def test_outside_blocks_a_helper_may_do_the_wait(run: cairn.Run) -> None:
    queue = save(run, a=noise(3)).queue()
    with ThreadPoolExecutor(1) as helper:
        queue.get("absent")
        assert isinstance(helper.submit(queue.wait).exception(), cairn.NotFound)
        queue.get("a")
        got, = helper.submit(queue.wait).result()
    assert_same(got, noise(3))


def test_a_child_task_falls_back_to_another_key(run: cairn.Run) -> None:
    queue, out = save(run, a=noise(3), b=noise(4)).queue(), np.zeros(4)

    async def child() -> None:
        with queue:
            queue.get("absent")
            pytest.raises(cairn.NotFound, queue.wait)
            queue.get("a")
            assert_same(queue.wait()[-1], noise(3))

    async def parent() -> None:
        with queue:
            queue.get("b", out)
            await asyncio.gather(child())

    asyncio.run(parent())
    assert_same(out, noise(4))
