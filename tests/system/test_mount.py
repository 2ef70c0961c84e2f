"""`cairn mount` shows exactly the committed versions, and never takes "cannot reach it" for "not there"."""

import contextlib
import errno
import io
import mmap
import os
import random
import shutil
import signal
import stat
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import h5py  # type: ignore[import]
import numpy as np
import pytest

from exec_support import PROGRAMS, Site, preloadable
from faults.cluster import BIN, PATIENCE_S, Cluster, Command, wait_for
from support import (INVALID, MiB, REFUSED, UNAVAILABLE, archive_bytes_read, begin_and_put, block, commit,
                     content, drain_held, job_of, put, put_cold, succeed)


def is_mounted(folder: Path) -> bool:
    return f" {folder} " in Path("/proc/self/mounts").read_text()


@contextlib.contextmanager
def mounting(cluster: Cluster, folder: Path, *flags: object) -> Iterator[Command]:
    folder.mkdir(exist_ok=True)
    mount = cluster.spawn("mount", folder, *flags)
    try:
        wait_for("the mount", lambda: is_mounted(folder) or not mount.running)
        if not mount.running:
            raise AssertionError(mount.finish(None).err)
        yield mount
    finally:
        mount.process.terminate()
        if is_mounted(folder) and not mount.running:
            subprocess.run(["fusermount3", "-uz", folder], check=True)
        mount.process.wait()
    if mount.code >= 0:
        mount.finish()
    assert not is_mounted(folder)


@pytest.fixture
def top(shared: Cluster, tmp_path: Path) -> Iterator[Path]:
    with mounting(shared, tmp_path / "mount"):
        yield tmp_path / "mount"


@contextlib.contextmanager
def fails_with(number: int) -> Iterator[None]:
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno == number, raised.value


def describe(folder: Path) -> dict[str, object]:
    found: dict[str, object] = {}
    for path in folder.rglob("*"):
        about = path.lstat()
        held = os.readlink(path) if path.is_symlink() else path.read_bytes() if path.is_file() else None
        found[str(path.relative_to(folder))] = (about.st_mode, about.st_mtime_ns, held)
    return found


def test_a_saved_tree_is_shown_as_it_was(shared: Cluster, run: str, top: Path, tmp_path: Path) -> None:
    source = tmp_path / "source"
    for folder in ("empty", "a/deep", "many"):
        (source / folder).mkdir(parents=True)
    for name in ("a.txt", "a/deep/100%", "line\nbreak", *(f"many/{i}" for i in range(1500))):
        (source / name).write_text(name)
    (source / "large").write_bytes(content(run, 1, 21 * MiB + 5))
    (source / "large").chmod(0o600)
    (source / "nothing").touch()
    with (source / "sparse").open("wb") as sparse:
        sparse.truncate(3 * MiB)
        os.pwrite(sparse.fileno(), b"data", MiB)
    os.link(source / "large", source / "twin")
    (source / "link").symlink_to("a/deep")
    for rank in [shared.spawn("save", run, 1, source, "--rank", r, "--ranks", 2, "--job", "j") for r in "01"]:
        rank.finish()
    assert describe(top / run / "1") == describe(source)
    for absent in ("0", "01", "+1", "newest", "1/absent", "1/a/deep/absent", "1/.cairn"):
        assert not (top / run / absent).exists()
    with fails_with(errno.EROFS):
        (top / run / "1/a.txt").write_text("changed")


@pytest.mark.parametrize("order", ["c", "fortran"])
def test_a_copy_has_the_arrays(shared: Cluster, run: str, top: Path, tmp_path: Path, order: str) -> None:
    shared.run(run, 1, order, "-3:40,5:131,0:171", "40:67,5:131,0:171", program="array_writer")
    wanted = np.load(io.BytesIO(shared.run("read", run, 1, "field", "--format", "npy").out))
    file = shutil.copytree(top / run / "1", tmp_path / "copy") / "%%%arrays/field@-3,5,0.npy"
    assert np.array_equal(np.load(file), wanted) and wanted.shape == (70, 126, 171)
    for absent in "field@0,0,0.npy", "field.npy", "fiel@-3,5,0.npy", "@":
        assert not (top / run / "1/%%%arrays" / absent).exists()


def test_a_gap_in_an_array_is_an_error(shared: Cluster, run: str, top: Path, tmp_path: Path) -> None:
    shared.run(run, 1, "c", "0:100000", f"{1 << 61}:{(1 << 61) + 5}", program="array_writer")
    wanted = shared.run("read", run, 1, "field", "0:1000", "--format", "raw").out
    with (top / run / "1/%%%arrays/field@0.npy").open("rb") as file:
        assert os.pread(file.fileno(), 7995, 256 + 5) == wanted[5:]
        with fails_with(errno.EIO):
            os.pread(file.fileno(), 8, 256 + 8 * 100000)


@pytest.mark.parametrize("row_bytes", [1000, 3 * MiB])
def test_threads_read_a_written_file(shared: Cluster, run: str, top: Path, tmp_path: Path,
                                     row_bytes: int) -> None:
    data = content(run, 1, 20 * MiB) + bytes(7 * MiB) + content(run, 2, 6 * MiB + 1)
    (tmp_path / "f").write_bytes(data)
    shared.run(run, 1, 3, row_bytes, tmp_path / "f", program="file_writer")
    path = top / run / "1/f"
    assert stat.S_IMODE(path.stat().st_mode) == 0o640 and path.stat().st_mtime == 1e9

    def read_some(seed: int) -> None:
        choices = random.Random(seed)
        at = choices.randrange(len(data))
        for _ in range(60):
            size = choices.choice([8, 70_000, 900_000])
            assert os.pread(file, size, at) == data[at:at + size]
            at = at + size if seed % 2 else choices.randrange(len(data))

    file = os.open(path, os.O_RDONLY | os.O_DIRECT)  # So each read reaches the mount as it is.
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(read_some, range(6)))
    os.close(file)
    with path.open("rb") as opened, mmap.mmap(opened.fileno(), 0, prot=mmap.PROT_READ) as mapped:
        assert mapped[:] == data


def test_a_step_names_a_folder(shared: Cluster, run: str, top: Path) -> None:
    shared.run("put", run, 1, block(shared, "data", b"state"), "--step", 500)
    assert (top / run / "step:500/data").read_bytes() == (top / run / "1/data").read_bytes() == b"state"
    assert not (top / run / "step:1").exists() and not (top / run / "step:x").exists()


def test_every_key_and_run_has_a_safe_name(shared: Cluster, top: Path) -> None:
    long = "x" * 300
    keys = {"/etc/passwd": "%%/etc/passwd", "../up": "%%../up", "./here": "%%./here", "b//c": "b/%%/c",
            "b/": "b/%%/%%%block", "a": "a/%%%block", "a!": "a!", "a/inner": "a/inner", "%%": "%%%25%25",
            "50%2F": "50%2F", long + "1": None, long + "2/z": None}
    for run, name in (("..", "%%.."), ("lab/50%", "%%lab%2F50%25"), ("/" * 255, None)):
        shared.run("put", run, 1, "--", *(block(shared, key, key.encode()) for key in keys))
        name = name or next(name for name in os.listdir(top) if name.startswith("%%%2F%2F"))
        assert name in os.listdir(top)
        version = top / name / "1"
        found = [(Path(folder, file).read_text(), str(Path(folder, file).relative_to(version)))
                 for folder, _, files in os.walk(version) for file in files]
        assert sorted(key for key, _ in found) == sorted(keys)
        assert all(keys[key] in (path, None) for key, path in found), found
        for other in ("%%a", "%%a%2Finner", "%%%block", "%%" + "x" * 198 + "%~0"):
            assert not (version / other).exists()


def test_hdf5_tools_read_while_the_next_version_is_written(shared: Cluster, run: str, top: Path,
                                                           tmp_path: Path) -> None:
    field = np.arange(64.0 ** 3).reshape(64, 64, 64)
    with h5py.File(tmp_path / "chk.h5", "w") as file:
        file["flat"] = field
        file.create_dataset("packed", data=field, chunks=(8, 8, 64), compression="gzip")
    assert not (top / run).exists()
    shared.run(run, 1, 4, 512, tmp_path / "chk.h5", program="file_writer")
    with job_of(shared, run, 2) as job, h5py.File(top / run / "1/chk.h5") as file:
        begin_and_put(job, 2, take_over=True)
        assert os.listdir(top / run) == ["1"] and not (top / run / "2").exists()
        assert (file["flat"][:, 5] == field[:, 5]).all()
        dump = subprocess.check_output(["h5dump", "-d", "/packed[1,2,3;;1,1,1]", file.filename], text=True)
        assert "(1,2,3): 4227" in dump
        succeed(commit(job, 2))
        assert os.listdir(top / run) == ["1", "2"] and os.listdir(top / run / "2")
        assert (file["packed"][...] == field).all()
        begin_and_put(job, 3)
        shared.run("abort", run, 3)
        assert os.listdir(top / run) == ["1", "2"] and not (top / run / "3").exists()


@preloadable
def test_hdf5_tools_read_what_exec_wrote(shared: Cluster, run: str, top: Path, tmp_path: Path) -> None:
    plain, site = (Site(shared, run, tmp_path / name) for name in ("plain", "job"))
    program = [sys.executable, PROGRAMS / "fields.py", 1]
    plain.launch(3, *program)
    site.exec(3, ["--match", "chk*", "--end", "close"], *program)
    mounted = top / run / "1/chk1.h5"
    subprocess.run(["h5diff", plain.folder / "chk1.h5", mounted], check=True)
    with h5py.File(mounted) as file, h5py.File(plain.folder / "chk1.h5") as expected:
        assert list(file) == list(expected) != []


def test_a_credential_limits_the_mount(shared: Cluster, run: str, tmp_path: Path) -> None:
    top, config = tmp_path / "mount", tmp_path / "reader.toml"
    for name in (run, "private"):
        put(shared, name, 1, 100)
    shared.run("credential", "issue", "reader", "--access", "read", "--run", run, "--output", config)
    with mounting(shared, top, "--config", config):
        assert os.listdir(top) == [run] and (top / run / "1/data").read_bytes() == content(run, 1, 100)
        with fails_with(errno.EACCES):
            os.listdir(top / "private")


def test_an_outage_is_an_io_error(cluster: Cluster, tmp_path: Path) -> None:
    top = tmp_path / "mount"
    put_cold(cluster, "r", 1, 24 * MiB)
    data = content("r", 1, 24 * MiB)
    with mounting(cluster, top, "--timeout", "3s") as mount, (top / "r/1/data").open("rb") as file:
        before = archive_bytes_read(cluster)
        assert os.pread(file.fileno(), 8, 9 * MiB) == data[9 * MiB:][:8]
        assert 0 < archive_bytes_read(cluster) - before < MiB
        with cluster.paused(*range(6)), ThreadPoolExecutor(5) as pool:
            calls: list[Future[Any]] = [
                pool.submit(os.stat, top / "absent"), pool.submit(os.stat, top / "r/2"),
                pool.submit(os.listdir, top), pool.submit(os.pread, file.fileno(), 8, 20 * MiB)]
            assert [getattr(call.exception(), "errno", None) for call in calls] == [errno.EIO] * 4
        cluster.wait_healthy()
        assert file.read() == data
    assert "cairn: " in mount.err


def test_signals_end_a_reader_and_a_mount_that_wait(cluster: Cluster, tmp_path: Path) -> None:
    def waiting_reader() -> subprocess.Popen[bytes]:
        reader = subprocess.Popen(["stat", tmp_path / "mount/absent"], stderr=subprocess.PIPE)
        wait_for("it to wait", lambda: "request_wait" in Path(f"/proc/{reader.pid}/wchan").read_text())
        return reader

    with mounting(cluster, tmp_path / "mount", "--timeout", "1h") as mount, cluster.paused(*range(6)):
        with waiting_reader() as reader:
            reader.terminate()
            assert reader.wait(PATIENCE_S) == -signal.SIGTERM and mount.running
        with waiting_reader() as reader:
            mount.process.send_signal(signal.SIGHUP)
            assert mount.process.wait(PATIENCE_S) == 0
            assert b"No such file" not in reader.communicate()[1] and reader.returncode != 0


def test_a_signal_that_is_handled_fails_no_call(cluster: Cluster, tmp_path: Path) -> None:
    script = "import os, signal, sys; signal.signal(signal.SIGUSR1, lambda *_: 0); os.stat(sys.argv[1])"
    with mounting(cluster, tmp_path / "mount", "--timeout", "5s"), cluster.paused(*range(6)):
        reader = subprocess.Popen([sys.executable, "-c", script, tmp_path / "mount/r"],
                                  stderr=subprocess.PIPE)
        wait_for("it to wait", lambda: "request_wait" in Path(f"/proc/{reader.pid}/wchan").read_text())
        reader.send_signal(signal.SIGUSR1)
        assert b"Input/output error" in reader.communicate()[1]


def test_a_signal_that_dumps_core_ends_a_reader(cluster: Cluster, tmp_path: Path) -> None:
    with mounting(cluster, tmp_path / "mount", "--timeout", "1h"), cluster.paused(*range(6)):
        reader = subprocess.Popen(["prlimit", "--core=0", "stat", tmp_path / "mount/r"])
        wait_for("it to wait", lambda: "request_wait" in Path(f"/proc/{reader.pid}/wchan").read_text())
        reader.send_signal(signal.SIGXCPU)
        assert reader.wait(PATIENCE_S) == -signal.SIGXCPU


def test_a_step_that_is_saved_anew_shows_at_once(shared: Cluster, run: str, top: Path) -> None:
    for data in b"1", b"2", b"3":
        shared.run("put", run, int(data), block(shared, "data", data), "--step", 5, "--history", "trust")
        assert (top / run / "step:5/data").read_bytes() == data


def test_a_reader_that_a_prune_overtakes_fails(cluster: Cluster, tmp_path: Path) -> None:
    top = tmp_path / "mount"
    put_cold(cluster, "r", 1, 3 * MiB)
    packs = list(cluster.dir.glob("archive/cairn/data/*/*"))
    assert packs
    with mounting(cluster, top) as mount, (top / "r/1/data").open("rb") as file:
        put_cold(cluster, "r", 2, 3 * MiB)
        cluster.run("prune", "r", "--keep-last", 1)
        assert os.listdir(top / "r") == ["2"]
        wait_for("the sweep", lambda: not any(pack.exists() for pack in packs))
        with fails_with(errno.EIO):
            file.read()
        wait_for("the version to go", lambda: not (top / "r/1").exists())
    assert "pruned" in mount.err


def test_a_lost_id_that_is_written_again_is_another_version(cluster: Cluster, tmp_path: Path) -> None:
    top = tmp_path / "mount"
    put_cold(cluster, "r", 1, 100)
    with mounting(cluster, top), contextlib.ExitStack() as stack:
        with drain_held(cluster):
            put(cluster, "r", 2, 3 * MiB)
            old = stack.enter_context((top / "r/2/data").open("rb")).fileno()
            assert os.pread(old, 100, 0) == content("r", 2, 3 * MiB)[:100]
            cluster.wipe(*range(6))
        cluster.up()
        cluster.run("recover", "--yes")
        again = content("again", 2, 3 * MiB)
        cluster.run("put", "r", 2, block(cluster, "data", again))
        wait_for("the new version", lambda: (top / "r/2/data").stat().st_ino != os.fstat(old).st_ino)
        assert (top / "r/2/data").read_bytes() == again
        with fails_with(errno.EIO):
            os.pread(old, 100, 2 * MiB)


def test_an_archive_alone_shows_what_is_persisted(cluster: Cluster, tmp_path: Path) -> None:
    top = tmp_path / "mount"
    put_cold(cluster, "r", 1, MiB)
    with mounting(cluster, top, "--archive", cluster.dir / "cluster.toml"):
        with drain_held(cluster):
            put(cluster, "r", 2, 9 * MiB)
            assert os.listdir(top / "r") == ["1"] and not (top / "r/2").exists()
        cluster.run("persist", "r", 2)
        cluster.kill(*range(6))
        assert os.listdir(top / "r") == ["1", "2"]
        assert (top / "r/2/data").read_bytes() == content("r", 2, 9 * MiB)
    cluster.run("mount", top, "--timeout", "1s", code=UNAVAILABLE)
    cluster.run("mount", top, "--archive", top, code=REFUSED)


def test_only_an_empty_folder_is_mounted(shared: Cluster, tmp_path: Path) -> None:
    top = tmp_path / "mount"
    shared.run("mount", top, code=INVALID)
    with mounting(shared, top) as mount:
        assert "not an empty folder" in shared.run("mount", tmp_path, code=INVALID).err
        subprocess.run(["fusermount3", "-u", top], check=True)
        assert mount.process.wait() == 0
    with mounting(shared, top) as mount:
        assert "already" in shared.run("mount", top, code=INVALID).err
        mount.kill()
        assert "fusermount3 -u" in shared.run("mount", top, code=INVALID).err


def test_other_commands_need_no_libfuse() -> None:
    assert b"libfuse" in subprocess.check_output(["ldd", BIN / "cairn-mount"])
    assert b"libfuse" not in subprocess.check_output(["ldd", BIN / "cairn"])
