"""cairn restore: it stays inside its target, and never looks complete when it is not."""

import json
import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster
from support import ABORTED, INVALID, NOT_FOUND, REFUSED, MiB, Start, block, start_rank, wait_state
from trees import ACCESS_LIST, access_list, cairn, describe, markers, on_hosts, spawn, together, write


def test_a_version_that_was_put(shared: Cluster, run: str, tmp_path: Path) -> None:
    files: dict[str, bytes | int] = {"a/b/c": 1, "a/d": 0, "large": 9 * MiB, ".cairn/piece/x": 2}
    expected = write(tmp_path / "expected", files)
    shared.run("put", run, 1, *(f"{name}={expected / name}" for name in files), "--step", 12)
    ranks = together(shared, 2, "restore", run, "newest", tmp_path / "copy", "--json")
    assert json.loads(ranks[0].out)["step"] == 12
    assert describe(tmp_path / "copy", exactly=False) == describe(expected, exactly=False)
    for name in ("a/b", "large"):
        assert (tmp_path / "copy" / name).stat().st_mode == (expected / name).stat().st_mode


def test_keys_that_cannot_be_files_are_refused(shared: Cluster, run: str, tmp_path: Path) -> None:
    home = write(tmp_path / "home", {"victim": b"safe"})
    before = describe(home)
    for version, key in enumerate(["../victim", f"{home}/victim", "a/../../victim", "a//b", "./a", "a/", "..",
                                   "x" * 256, "fine/below", ".cairn-incomplete-0/x"]):
        shared.run("put", run, version, block(shared, "fine", b"1"), block(shared, key, b"2"))
        assert "cannot be a file" in cairn(shared, "restore", run, version, home / "target", code=INVALID).err
    cairn(shared, "restore", run, 99, home / "target", code=NOT_FOUND)
    cairn(shared, "restore", f"{run}-never", "restart", home / "target", code=NOT_FOUND)
    assert describe(home) == before


def test_a_put_leaves_a_saved_folder_restorable(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"input": 1, "sub/field": 1})
    (tree / "latest").symlink_to("sub")
    cairn(shared, "save", run, 1, tree)
    for key in "./input", "input/more", "sub", "latest/field":
        refused = shared.run("put", run, "next", f"{key}={tree / 'input'}", "--base", 1, code=None)
        assert refused.code != 0 and "cannot be a file" in refused.err
    shared.run("put", run, "next", f"sub/new/more={tree / 'input'}", "--base", 1)
    cairn(shared, "restore", run, "restart", tmp_path / "copy")


@pytest.mark.parametrize("files", [{}, {"input": 1}])
def test_a_put_replaces_no_folder_that_holds_anything(shared: Cluster, run: str, tmp_path: Path,
                                                      files: dict[str, bytes | int]) -> None:
    (tmp_path / "tree/plots/2d").mkdir(parents=True)
    cairn(shared, "save", run, 1, write(tmp_path / "tree", files))
    shared.run("put", run, 2, block(shared, "notes/a", b"1"), block(shared, "plots/2d", b"2"), "--base", 1)
    for key, base in ("plots", 1), ("notes", 2):
        refused = shared.run("put", run, "next", block(shared, key, b"3"), "--base", base, code=None)
        assert refused.code != 0 and "cannot be a file" in refused.err
    cairn(shared, "restore", run, "restart", tmp_path / "copy")


def test_no_link_leads_outside(shared: Cluster, run: str, tmp_path: Path) -> None:
    outside = write(tmp_path / "outside", {"file": b"safe"})
    tree = write(tmp_path / "tree", {name: b"new" for name in (
        "soft", "hard", "dangling", "folder/file", "merged/folder/file", "was a file/file", "was a folder")})
    (tree / "escape").symlink_to(outside)
    cairn(shared, "save", run, 1, tree, "--keep-link", "escape")

    target = write(tmp_path / "target", {"was a file": 1, "merged/own": b"stays"})
    (target / "was a folder").mkdir()
    os.link(outside / "file", target / "hard")
    for name, to in {"soft": "file", "dangling": "none", "folder": ".", "merged/folder": ".",
                     ".cairn-incomplete-0": "."}.items():
        (target / name).symlink_to(outside / to)
    before = describe(outside)
    together(shared, 2, "restore", run, 1, target, "--keep", "own")
    restored = describe(target)
    assert restored.pop("./merged/own") and restored == describe(tree)

    # A put on that base is refused, unless it brings a list as a save does.
    shared.run("put", run, 2, "--base", 1, block(shared, "escape/file", b"through the version's own link"),
               block(shared, ".cairn/list/0", shared.run("get", run, 1, ".cairn/list/0").out))
    cairn(shared, "restore", run, 2, target, code=INVALID)
    assert describe(outside) == before


def test_a_folder_with_files_is_never_replaced(shared: Cluster, run: str, tmp_path: Path) -> None:
    cairn(shared, "save", run, 1, write(tmp_path / "tree", {"a": b"new", "b": b"new"}))
    target = write(tmp_path / "target", {"a": b"old", "b/precious": b"old"})
    before = describe(target)
    assert "b/precious" in cairn(shared, "restore", run, 1, target, code=REFUSED).err
    kept = cairn(shared, "restore", run, 1, target, "--extra", "keep", code=INVALID)
    assert "folder with files" in kept.err
    assert describe(target) == before
    cairn(shared, "restore", run, 1, target, "--extra", "move")
    assert (target / "b").read_bytes() == b"new"
    assert (target / ".cairn-extra-1/b/precious").read_bytes() == b"old"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_names_that_only_start_like_a_restores_are_the_users(shared: Cluster, run: str,
                                                             tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {".cairn-restored-from": 1, ".cairn-extra-notes/a": 2,
                                     "sub/.cairn-restored-20270109": 3})
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "restore", run, 1, tmp_path / "copy")
    assert describe(tmp_path / "copy") == describe(tree)
    write(tree, {".cairn-restored-at": 1})
    cairn(shared, "restore", run, 1, tree, code=REFUSED)
    cairn(shared, "restore", run, 1, tree, "--extra", "keep")
    assert (tree / ".cairn-restored-at").exists()


def test_a_file_that_is_mapped_for_writing_is_not_replaced(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"the output": 10})
    cairn(shared, "save", run, 1, tree)
    script = ("import mmap, os, sys; memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 10);"
              "os.closerange(3, 99); print(flush=True); sys.stdin.read()")
    with subprocess.Popen([sys.executable, "-c", script, tree / "the output"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as writer:
        assert writer.stdout and writer.stdout.readline()
        assert f"process {writer.pid} " in cairn(shared, "restore", run, 1, tree, code=REFUSED).err
    cairn(shared, "restore", run, 1, tree)


def test_a_program_does_not_come_to_run_as_its_restorer(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"program": 10})
    os.chown(tree / "program", 1234, 1234)
    (tree / "program").chmod(0o6755)
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "restore", run, 1, tmp_path / "copy")
    assert (tmp_path / "copy/program").stat().st_mode & 0o7777 == 0o755


def test_a_rank_that_cannot_write_fails_all(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"a": 2 * MiB, "b": 2 * MiB})
    cairn(shared, "save", run, 1, tree)
    target = write(tmp_path / "target", {"a": b"old"})
    job = ["restore", run, "1", str(target), "--ranks", "2", "--job", "j"]

    def allow_small_files_only() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (MiB, MiB))

    other = spawn(shared, *job, "--rank", 1)
    failed = subprocess.run([BIN / "cairn", *job, "--rank", "0"], env=shared.env, capture_output=True,
                            text=True, preexec_fn=allow_small_files_only)
    assert failed.returncode == 1 and "File too large" in failed.stderr and "is incomplete" in failed.stderr
    assert "File too large" in other.finish(1).err
    assert markers(target) and (target / "a").read_bytes() == b"old" and not (target / "b").exists()
    assert "did not finish" in cairn(shared, "save", run, 2, target, code=INVALID).err

    for rank in [spawn(shared, *job, "--rank", rank) for rank in range(2)]:
        rank.finish()
    assert describe(target) == describe(tree)


def test_nothing_is_replaced_before_it_is_on_disk(shared: Cluster, run: str, tmp_path: Path) -> None:
    cairn(shared, "save", run, 1, write(tmp_path / "tree", {"file": b"new"}))
    target = write(tmp_path / "target", {"file": b"old"})
    bad_disk = {"LD_PRELOAD": str(BIN.parent / "lib/libbad_disk.so"), "BAD_DISK_FOLDER": str(target),
                "BAD_DISK_FAULTS": str(write(tmp_path / "faults", {"sync": b""}))}
    failed = spawn(shared, "restore", run, 1, target, env=bad_disk).finish(None)
    assert failed.code != 0 and "cannot sync" in failed.err
    assert (target / "file").read_bytes() == b"old" and markers(target)
    cairn(shared, "restore", run, 1, target)
    assert (target / "file").read_bytes() == b"new" and not markers(target)


def test_restart_is_one_version_for_all_ranks(shared: Cluster, run: str, tmp_path: Path) -> None:
    for version in (1, 2, 3):
        cairn(shared, "save", run, version, write(tmp_path / "tree", {"state": b"%d" % version}))
    shared.run("mark", run, 3, "unfit")
    writer = start_rank(shared, run, 4, 0, 2, job="old")
    wait_state(shared, run, 4, "open")
    assert cairn(shared, "restore", run, "restart", tmp_path / "look").text == "2\n"
    for flags in (), ("--take-over",):
        assert writer.running
        top = tmp_path / f"top-{len(flags)}"
        on_hosts(shared, [0, 1], lambda rank: [
            "restore", run, "restart", top / f"{rank}", "--per", "rank", *flags])
        assert (top / "0/state").read_bytes() == (top / "1/state").read_bytes() == b"2"
    writer.finish(ABORTED)


def test_from_an_archive_with_no_cluster(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB", "--archive", tmp_path / "archive")
    tree = write(tmp_path / "tree", {"large": 9 * MiB, "sub/small": 1})
    together(cluster, 2, "save", "run", 1, tree)
    cluster.run("persist", "run", 1)
    cluster.down()
    together(cluster, 3, "restore", "run", "restart", tmp_path / "copy", "--archive", tmp_path / "archive")
    assert describe(tmp_path / "copy") == describe(tree)


@pytest.mark.parametrize("ranks", [1, 3])
def test_names_that_the_version_lacks(shared: Cluster, run: str, tmp_path: Path, ranks: int) -> None:
    tree = write(tmp_path / "tree", {"t1/U": b"1", "sub/restart.100": b"1", "run.log": b"saved"})
    cairn(shared, "save", run, 1, tree, "--exclude", "*.log")
    later: dict[str, bytes | int] = {"t2/U": b"2", "sub/restart.200": b"torn"}
    target = write(tmp_path / "target", later | {"t1/U": b"old", "sub/run.log": b"log", "notes": b"mine"})
    (target / "t2").chmod(0o555)
    before = describe(target)
    for rank in together(shared, ranks, "restore", run, 1, target, code=REFUSED):
        assert all(f'{name}"' in rank.err for name in ("t2", "restart.200", "notes"))
        assert "run.log" not in rank.err
    assert describe(target) == before

    together(shared, ranks, "restore", run, 1, target, "--extra", "keep")
    assert describe(target).keys() == before.keys() | {"./sub/restart.100"}
    for number in (1, 2):
        together(shared, ranks, "restore", run, 1, target, "--extra", "move", "--keep", "notes")
        aside = target / f".cairn-extra-{number}"
        assert describe(aside, exactly=False) == describe(write(tmp_path / "later", later), exactly=False)
        cairn(shared, "save", run, 1 + number, target)
        assert [entry["key"] for entry in shared.json("ls", run, 1 + number)] == [
            "notes", "sub/restart.100", "sub/run.log", "t1/U"]
        write(target, later)


@pytest.mark.parametrize("writer", ["itself", "its launcher"])
def test_a_file_that_is_being_written_is_not_replaced(shared: Cluster, run: str, tmp_path: Path,
                                                      writer: str) -> None:
    case = write(tmp_path / "case", {"state": b"saved", "logs/job.out": b"leg 1\n"})
    cairn(shared, "save", run, 1, case)
    write(case, {"state": b"later"})
    with (case / "logs/job.out").open("a") as output:
        if writer == "itself":
            argv = [str(BIN / "cairn"), "restore", run, "1", str(case)]
            alone = subprocess.Popen(argv, env=shared.env, stdout=output, stderr=output)
            output.close()
            assert alone.wait() == REFUSED and "job.out" in (case / "logs/job.out").read_text()
        else:
            assert all("job.out" in rank.err for rank in together(shared, 2, "restore", run, 1, case,
                                                                  code=REFUSED))
    assert sorted(os.listdir(case)) == ["logs", "state"] and (case / "state").read_bytes() == b"later"

    # A reader is no obstacle, nor a writer of that name elsewhere.
    with (case / "logs/job.out").open(), (tmp_path / "job.out").open("w"):
        cairn(shared, "restore", run, 1, case)
    assert (case / "state").read_bytes() == b"saved"


def mode_of(path: Path) -> int:
    return path.stat().st_mode & 0o7777


@pytest.mark.parametrize("mode", [0o700, 0o2770, 0o500])
def test_folders_keep_their_modes(shared: Cluster, run: str, tmp_path: Path, mode: int) -> None:
    modes = {"open": (0o755, 0o700, 0o700), "closed": (0o700, 0o755, 0o700), "fixed": (0o755, 0o500, 0o500),
             ".": (0o755, mode, mode)}
    tree = write(tmp_path / "tree", {f"{name}/file": 1 for name in modes})
    target = write(tmp_path / "target", {f"{name}/file": 1 for name in modes})
    for name, (saved, before, _) in modes.items():
        (tree / name).chmod(saved)
        (target / name).chmod(before)
    cairn(shared, "save", run, 1, tree)
    together(shared, 3, "restore", run, 1, target)
    assert [mode_of(target / name) for name in modes] == [after for _, _, after in modes.values()]
    assert describe(target, exactly=False) == describe(tree, exactly=False)


def test_a_private_tree_stays_private(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"file": b"secret"})
    tree.chmod(0o700)
    cairn(shared, "save", run, 1, tree)
    target = tmp_path / "target"
    bad_disk = {"LD_PRELOAD": str(BIN.parent / "lib/libbad_disk.so"), "BAD_DISK_FOLDER": str(target),
                "BAD_DISK_FAULTS": str(write(tmp_path / "faults", {"sync": b""}))}
    spawn(shared, "restore", run, 1, target, env=bad_disk).finish(1)
    assert mode_of(target) == 0o700, "while it was at work"
    target.chmod(0o755)
    assert "lets in more users" in cairn(shared, "restore", run, 1, target).err

    (target / "file").chmod(0o600)
    shared.run("put", run, 2, block(shared, "file", b"new secret"))
    cairn(shared, "restore", run, 2, target)
    assert mode_of(target / "file") == 0o600


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to any group")
def test_no_group_gains_access(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"of a group": 1, "with a list": 1})
    os.chown(tree / "of a group", -1, 1234)
    (tree / "of a group").chmod(0o640)
    os.setxattr(tree / "with a list", ACCESS_LIST, access_list(named=6, group=0))
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "restore", run, 1, tmp_path / "member")
    subprocess.run(["setpriv", "--bounding-set", "-chown", BIN / "cairn", "restore", run, "1",
                    tmp_path / "stranger"], env=shared.env, check=True)
    assert (tmp_path / "member/of a group").stat().st_gid == 1234
    assert [mode_of(tmp_path / name) for name in (
        "member/of a group", "stranger/of a group", "member/with a list")] == [0o640, 0o600, 0o600]
