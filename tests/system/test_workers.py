"""What the tests rely on from the process that runs them."""

import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faults.cluster import PATIENCE_S, Cluster
from places import take_place
from support import KiB, Start, check, put


def wait_after_a_stray(cluster: Cluster, victim: int | str, number: signal.Signals) -> None:
    """Another process sends the signal. Nothing but the death can end the wait early."""
    subprocess.run(["sh", "-c", f"kill -{number:d} {cluster.group(victim)}"], check=True)
    threading.Event().wait(PATIENCE_S)


@pytest.mark.parametrize("victim, name, number", [
    ("archive", "archive", signal.SIGKILL), ("archive", "archive", signal.SIGTERM),
    (1, "node-1", signal.SIGUSR2), (2, "node-2", signal.SIGKILL), (2, "node-2", signal.SIGTERM)])
def test_a_death_that_no_test_ordered_ends_its_wait(start: Start, victim: int | str, name: str,
                                                    number: signal.Signals) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    cluster.kill(2)
    cluster.start_node(2)
    put(cluster, "r", 1, KiB)
    check(cluster, "r", 1, KiB)
    with pytest.raises(pytest.fail.Exception, match=f"{name} of .* died of {number.name}"):
        wait_after_a_stray(cluster, victim, number)


def test_a_worker_waits_until_a_place_is_free(tmp_path: Path) -> None:
    for name in "ab":
        (tmp_path / name).touch()
    first, second = take_place(tmp_path), take_place(tmp_path)
    with ThreadPoolExecutor(1) as pool:
        third = pool.submit(take_place, tmp_path)
        pytest.raises(TimeoutError, third.result, 0.2)
        freed = os.fstat(second).st_ino
        os.close(second)
        assert os.fstat(third.result()).st_ino == freed
    os.close(first)
    os.close(third.result())
