"""A caller's timeout holds, whatever it waits for and whoever else waits for that."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command, wait_for
from support import ABORTED, UNAVAILABLE, MiB, Start, content, evict_wholly, put_cold
from test_changing_files import preloading
from trees import spawn, write


def test_no_caller_inherits_anothers_patience(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 8 * MiB)
    cluster.run("ls", "r", 1)  # The index is in the nodes' memory from here on.
    with cluster.paused("archive"):
        patient = [cluster.spawn("get", "r", 1, "data", "--timeout", "5m"), cluster.spawn("stage", "r", 1)]
        # By the end of this one, the patient callers' fetches are under way.
        cluster.run("get", "r", 1, "data", "--offset", 7 * MiB, "--timeout", "1s", code=UNAVAILABLE)
        hasty = [cluster.spawn("get", "r", 1, "data", "--timeout", "2s")]
        hasty += [cluster.spawn(command, "r", 1, "--timeout", "5s") for command in ("verify", "stage")]
        for command in hasty:
            # A node gives a fetch 20 s. The words are the library's, not those of the command's own timer.
            assert "no answer from the store" in command.finish(UNAVAILABLE, limit_s=15).err
        assert all(command.running for command in patient)
    same = patient[0].finish().out == content("r", 1, 8 * MiB)
    assert same
    patient[1].finish()


def hanging(folder: Path, tmp_path: Path) -> dict[str, str]:
    """The environment of a program whose reads below that folder never return."""
    faults = write(tmp_path / "faults", {"hang": b""})
    return preloading("bad_disk") | {"BAD_DISK_FOLDER": str(folder), "BAD_DISK_FAULTS": str(faults)}


def test_a_directory_that_hangs_is_unavailable(start: Callable[..., Cluster], tmp_path: Path) -> None:
    archive = tmp_path / "cluster-0/archive"
    cluster = start("--nodes", 4, "--capacity", "200MiB", "--archive", archive)
    put_cold(cluster, "r", 1, MiB)
    for folder in archive, archive / "data":
        reader = spawn(cluster, "get", "r", 1, "data", "--archive", archive, "--timeout", "2s",
                       env=hanging(folder, tmp_path))
        assert "does not answer" in reader.finish(UNAVAILABLE, limit_s=25).err


@pytest.mark.parametrize("large", ["index", "list"])
def test_the_timeout_of_a_save_covers_its_base(start: Start, tmp_path: Path, large: str) -> None:
    """The base takes over 30 s to read. If the archive seems silent for 2 s, the save does without. At this
    rate only a stall can cause that. Each try has a new cluster, as it leaves a drain and a warm base."""
    tree = write(tmp_path / "tree", {"file": b"1"})
    for path in (tree / os.urandom(100).hex() for _ in range(9000)):
        path.write_bytes(b"1") if large == "index" else path.mkdir()
    for _ in range(6):
        cluster = start("--nodes", 6, "--capacity", "768MiB")
        cluster.run("save", "r", 1, tree)
        cluster.run("persist", "r", 1)
        evict_wholly(cluster, "r", 1, set((cluster.dir / "archive").rglob("data/*/*")))
        cluster.set_archive("rate=30kB/s")
        slow = cluster.spawn("save", "r", 2, tree, "--base", 1, "--timeout", "8s")
        if slow.finish(None, limit_s=20).code == UNAVAILABLE:
            return
        assert slow.code == 0 and "everything is sent" in slow.err, slow.err
        cluster.close()
    pytest.fail("no save met its timeout")


def test_the_timeout_of_persist_covers_a_late_stall(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.paused("archive"):
        cluster.run("save", "r", 1, write(tmp_path / "tree", {"file": 1}))
        persist = cluster.spawn("persist", "r", 1, "--timeout", "20s")
        time.sleep(18)
        with cluster.paused(0), cluster.paused(1), cluster.paused(2), cluster.paused(3):
            persist.finish(UNAVAILABLE, limit_s=14)


def test_a_put_ends_with_its_version(shared: Cluster, run: str, tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "pipe")
    put = shared.spawn("put", run, 1, f"k={tmp_path / 'pipe'}", "--allow-pipe", "--deadline", "2s")
    assert "waiting for its input" in put.finish(ABORTED, limit_s=40).err
    (tmp_path / "pipe").unlink()


@pytest.mark.parametrize("flag, code", [("--deadline", ABORTED), ("--timeout", UNAVAILABLE)])
def test_a_producer_ends_with_its_put(shared: Cluster, run: str, tmp_path: Path, flag: str,
                                      code: int) -> None:
    os.mkfifo(tmp_path / "pipe")
    with open(os.open(tmp_path / "pipe", os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as held:
        producer = f"k=exec 2>{tmp_path / 'pipe'}; echo started >&2; sleep 100 | cat"
        shared.spawn("put", run, 1, "--command", producer, flag, "10s").finish(code)
        assert held.read(100) == b"started\n"
        wait_for("the producer's end", lambda: held.read(1) == b"", limit_s=45)


@pytest.mark.parametrize("send", [os.kill, os.killpg])
def test_a_stopped_puts_producer_gets_one_signal(shared: Cluster, run: str,
                                                 send: Callable[[int, int], None]) -> None:
    producer = ("k=trap 'trap - TERM; sleep 2; echo cleaned >&2; exit' TERM; "
                "{ echo started >&2; exec sleep 100 2>&-; } & wait")
    line = ["env", "--default-signal", str(BIN / "cairn"), "put", run, "1", "--command", producer]
    with subprocess.Popen(line, env=shared.env, start_new_session=True, stdin=subprocess.DEVNULL,
                          stderr=subprocess.PIPE, text=True) as put:
        assert put.stderr and "started\n" in put.stderr
        children = Path(f"/proc/{put.pid}/task/{put.pid}/children")
        wait_for("the guard", lambda: len(children.read_text().split()) == 2)
        send(put.pid, signal.SIGTERM)
        assert "cleaned" in put.stderr.read()


def test_a_failed_put_spares_the_children_that_it_inherited(shared: Cluster, run: str,
                                                            tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "pipe")
    script = 'cat <"$1" >"$1.copy" 2>&1 & exec "$0" put "$2" 1 --command "k=exit 1"'
    with open(os.open(tmp_path / "pipe", os.O_RDWR), "wb", buffering=0) as pipe:
        line = ["bash", "-c", script, str(BIN / "cairn"), str(tmp_path / "pipe"), run]
        shared.commands.append(Command(line, shared.env))
        shared.commands[-1].finish(ABORTED)
        pipe.write(b"alive")
        copy = tmp_path / "pipe.copy"
        wait_for("the other child", lambda: copy.exists() and copy.read_bytes() == b"alive", limit_s=45)
    (tmp_path / "pipe").unlink()
