"""Exit code 0 from put, save or restore means that all of it was done."""

import os
import socket
import subprocess
import time
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from support import ABORTED, INVALID, NOT_FOUND, REFUSED, block, newest
from trees import AS_A_USER, cairn, describe, on_hosts, together, write


def shell(cluster: Cluster, script: str, code: int = 0, *prefix: str) -> Command:
    command = Command([*prefix, "bash", "-ec", script], cluster.env | {"PATH": f"{BIN}:{os.environ['PATH']}"})
    cluster.commands.append(command)
    return command.finish(code)


def keys(cluster: Cluster, run: str, version: int) -> list[str]:
    return [entry["key"] for entry in cluster.json("ls", run, version)]


def test_put_refuses_what_may_end_early(shared: Cluster, run: str, tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "fifo")
    put = f"cairn put {run} 1"
    for script in (f"tar c {tmp_path}/absent | {put} k=-", f"(echo part; exit 1) | {put} k=/dev/stdin",
                   f"{put} k=<(echo part; kill -9 $BASHPID)", f"{put} k={tmp_path}/fifo",
                   f"{put} k=- </dev/null", f"{put} k=/dev/zero"):
        told = shell(shared, script, INVALID).err
        assert "--command" in told and "--allow-pipe" in told, script
    ours, theirs = socket.socketpair()
    with ours, theirs:
        argv: list[str | Path] = [BIN / "cairn", "put", run, "1", "k=-"]
        assert subprocess.run(argv, stdin=theirs.fileno(), env=shared.env).returncode == INVALID
    shared.run("newest", run, code=NOT_FOUND)

    file = write(tmp_path, {"file": b"whole"}) / "file"
    shell(shared, f"{put} a=- b=/dev/fd/5 c=/dev/null <{file} 5<{file}")
    assert [shared.run("get", run, 1, key).out for key in "abc"] == [b"whole", b"whole", b""]
    shell(shared, f"echo meant | cairn put {run} 2 k=- --allow-pipe")
    assert shared.run("get", run, 2, "k").out == b"meant\n"


def test_a_put_of_nothing_does_not_displace_data(shared: Cluster, run: str) -> None:
    shared.run("put", run, 1)
    shared.run("put", run, 2, block(shared, "state", b"1"))
    assert "--allow-empty" in shared.run("put", run, "next", code=INVALID).err
    shared.run("put", run, "next", block(shared, "state", b""), code=INVALID)
    for words in (["--command", "state=true"], ["--base", "2", "--erase", "state"]):
        assert "--allow-empty" in shared.run("put", run, 3, *words, code=ABORTED).err
    for rank in together(shared, 3, "put", run, 3, code=ABORTED):
        assert "--allow-empty" in rank.err
    assert newest(shared, run) == 2

    shared.run("put", run, 3, "--base", 2)
    on_hosts(shared, [0, 0], lambda rank: ["put", run, 4, *[block(shared, "state", b"2")] * rank])
    shared.run("put", run, 5, "--allow-empty")
    assert newest(shared, run) == 5


def test_erase_needs_a_key_of_the_base(shared: Cluster, run: str) -> None:
    shared.run("put", run, 1, block(shared, "density", b"1"), block(shared, "tracers", b"1"))
    put = ["put", run, 2, block(shared, "density", b"2"), "--base", 1, "--erase"]
    assert '"tracer"' in shared.run(*put, "tracer", code=INVALID).err
    assert newest(shared, run) == 1
    shared.run(*put, "tracers")
    assert keys(shared, run, 2) == ["density"]


def test_a_link_to_data_outside_is_refused_until_it_is_meant(shared: Cluster, run: str,
                                                             tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"sub/state": 1})
    write(tmp_path / "tree-scratch", {"data": 1})
    outside = {"out": str(tmp_path / "tree-scratch"), "sub/up": "../..", "chain": "out/data"}
    harmless = {"sub/near": "../sub/state", "self": ".", "loop": "loop", "gone": "/no/such",
                "log": "/dev/null"}
    for name, text in (outside | harmless).items():
        (tree / name).symlink_to(text)
    (tmp_path / "alias").symlink_to(tree)
    for rank in together(shared, 2, "save", run, 1, tmp_path / "alias", code=INVALID):
        assert rank.err.count(" -> ") == len(outside) and all(f'{name}" -> ' in rank.err for name in outside)
    meant = ["--keep-link", "out", "--keep-link", "sub/up"]
    assert cairn(shared, "save", run, 1, tree, *meant, code=INVALID).err.count(" -> ") == 1
    ranks = on_hosts(shared, [0, 1], lambda rank: [
        "save", run, 1, (tree, tmp_path / "tree-scratch")[rank], "--per", "host"], None)
    assert [rank.code for rank in ranks] == [INVALID, ABORTED] and "--keep-link" in ranks[1].err
    shared.run("newest", run, code=NOT_FOUND)

    cairn(shared, "save", run, 1, tree, *meant, "--keep-link", "chain")
    assert cairn(shared, "restore", run, 1, tmp_path / "copy").err.count(" -> ") == len(outside)
    assert describe(tmp_path / "copy") == describe(tree)


def test_a_link_by_way_of_the_folders_name_leads_into_the_copy(shared: Cluster, run: str,
                                                               tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"step-1/state": b"saved", "sub/other": 1})
    for name, text in {"latest": tree / "step-1", "sub/again": tree / "latest",
                       "round": Path("../tree/step-1"), "sub/top": tree}.items():
        (tree / name).symlink_to(text)
    together(shared, 2, "save", run, 1, tree)
    write(tree, {"step-1/state": b"later"})
    cairn(shared, "restore", run, 1, tmp_path / "copy")
    for name in ("latest", "sub/again", "round", "sub/top/step-1"):
        assert (tmp_path / "copy" / name / "state").read_bytes() == b"saved", name
    assert os.readlink(tmp_path / "copy/sub/again") == "../latest"


def test_a_name_to_exclude_must_be_there(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"state": 1, "secrets/key": 1})
    for typo in ("secrtes", "state/", "./key", "", r"secret\*"):
        for rank in together(shared, 2, "save", run, 1, tree, "--exclude", typo, code=INVALID):
            assert "matches nothing" in rank.err
    shared.run("newest", run, code=NOT_FOUND)
    assert cairn(shared, "save", run, 1, tree, "--exclude", "*.log", "--exclude", "cor[e]",
                 "--exclude", "secrets").err == ""
    assert keys(shared, run, 1) == ["state"]


def test_arrays_are_left_out_only_on_request(shared: Cluster, run: str, tmp_path: Path) -> None:
    shared.run(run, 1, "c", "0:4", program="array_writer")
    shared.run("put", run, 2, "--base", 1, block(shared, "state", b"1"))
    target = tmp_path / "target"
    for rank in together(shared, 2, "restore", run, "restart", target, code=INVALID):
        assert '"field"' in rank.err and "--skip-arrays" in rank.err
    assert not target.exists()
    cairn(shared, "restore", run, "restart", target, "--skip-arrays")
    assert (target / "state").read_bytes() == b"1"


def test_a_saved_folder_inherits_no_array(shared: Cluster, run: str, tmp_path: Path) -> None:
    shared.run(run, 1, "c", "0:4", program="array_writer")
    together(shared, 2, "save", run, 2, write(tmp_path / "tree", {"state": 1}), "--base", 1)
    assert shared.json("ls", run, 2, "--arrays") == []


@pytest.mark.parametrize("mount", ["-t tmpfs none target/fields", "--bind other target/fields",
                                   "--bind other/rho target/fields/rho", "-t tmpfs none target/later"])
def test_a_mount_point_stops_a_restore_before_any_move(shared: Cluster, run: str, tmp_path: Path,
                                                       mount: str) -> None:
    names = ["a", "fields/rho", "z"]
    cairn(shared, "save", run, 1, write(tmp_path / "tree", dict.fromkeys(names, b"saved")))
    target = write(tmp_path / "target", dict.fromkeys([*names, "extra", "later/rho"], b"old"))
    write(tmp_path / "other", {"rho": b"old"})
    script = f"cd {tmp_path}; mount {mount}; cairn restore {run} 1 target --extra move"
    assert "is a mount point" in shell(shared, script, INVALID, "unshare", "--mount", "--map-root-user").err
    assert [(target / name).read_bytes() for name in ("a", "extra", "z")] == [b"old"] * 3


@pytest.mark.skipif(not AS_A_USER, reason="only root can give a folder away")
def test_anothers_folder_stops_a_restore_before_any_move(shared: Cluster, run: str, tmp_path: Path) -> None:
    cairn(shared, "save", run, 1, write(tmp_path / "tree", {"a": b"saved", "theirs/b": b"saved"}))
    target = write(tmp_path / "target", {"a": b"old", "theirs/b": b"old"})
    os.chown(target / "theirs", 1234, 1234)
    before = describe(target)
    assert "another user's folder" in cairn(shared, "restore", run, 1, target, code=INVALID).err
    assert describe(target) == before


def test_what_is_kept_stays_at_any_depth(shared: Cluster, run: str, tmp_path: Path) -> None:
    target = write(tmp_path / "target", {"state": 1})
    cairn(shared, "save", run, 1, target, "--exclude", "*.h5")
    kept: dict[str, bytes | int] = {"plots/second.h5": b"1", "plots/a/b/third.h5": b"2", "mine/notes": b"3"}
    write(target, kept)
    cairn(shared, "restore", run, 1, target, "--keep", "notes")
    expected = describe(target, exactly=False)

    later: dict[str, bytes | int] = {"plots/a/restart": b"4", "plots/c/restart": b"5", "t2/U": b"6"}
    write(target, later)
    (target / "plots/a").chmod(0o555)
    assert ".h5" not in cairn(shared, "restore", run, 1, target, "--keep", "notes", code=REFUSED).err
    cairn(shared, "restore", run, 1, target, "--keep", "notes", "--extra", "move")
    aside = (target / ".cairn-extra-1").rename(tmp_path / "aside")
    assert describe(aside, exactly=False) == describe(write(tmp_path / "later", later), exactly=False)
    assert describe(target, exactly=False) == expected
    assert (target / "plots/a").stat().st_mode & 0o777 == 0o555


def test_a_restored_file_has_a_new_access_time(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"mesh": 1})
    old = int(time.time()) - 100 * 86400
    os.utime(tree / "mesh", (old, old))
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "restore", run, 1, tmp_path / "copy")
    about = (tmp_path / "copy/mesh").stat()
    assert about.st_mtime == old and about.st_atime >= tree.stat().st_mtime
