"""A pytest plugin by which the workers of several runs share a limit on how many tests run at once.

$CAIRN_TEST_PLACES names a folder with a file for each place. When one run ends, the others take its part."""

import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from faults.cluster import Cluster

held: list[int] = []


def take_place(folder: Path) -> int:
    """Returns the descriptor that holds it. Workers queue at the folder, so none takes its own place back."""
    queue = os.open(folder, os.O_RDONLY)
    fcntl.flock(queue, fcntl.LOCK_EX)
    try:
        while True:
            for file in folder.iterdir():
                place = os.open(file, os.O_RDONLY)
                try:
                    fcntl.flock(place, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return place
                except BlockingIOError:
                    os.close(place)
            time.sleep(0.02)
    finally:
        os.close(queue)


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_protocol(item: pytest.Item, nextitem: pytest.Item | None) -> Iterator[None]:
    # A pytest that a test starts is no worker, and has that test's place.
    if not held and hasattr(item.config, "workerinput") and (folder := os.environ.get("CAIRN_TEST_PLACES")):
        held.append(take_place(Path(folder)))
    yield
    shares_cluster = Cluster.open and nextitem is not None and nextitem.path == item.path
    if held and not shares_cluster:
        os.close(held.pop())
