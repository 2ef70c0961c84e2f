"""cairn restore opens nothing to more people than the save did, and works among other users' folders."""

import os
import subprocess
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster
from support import INVALID, REFUSED, block
from trees import ACCESS_LIST, access_list, cairn, markers, on_hosts, write

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")


def give(path: Path, owner: int, group: int, mode: int) -> None:
    os.chown(path, owner, group)
    path.chmod(mode)


def rights(path: Path) -> tuple[int, int]:
    return path.stat().st_gid, path.stat().st_mode & 0o7777


def restore_unprivileged(cluster: Cluster, *args: object) -> subprocess.CompletedProcess[str]:
    lacking = "-chown,-fowner,-dac_override,-dac_read_search"
    return subprocess.run(["setpriv", "--bounding-set", lacking, BIN / "cairn", "restore", *map(str, args)],
                          env=cluster.env, capture_output=True, text=True)


def test_a_block_keeps_the_mode_of_the_file_it_replaces(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"token": b"short"})
    (tree / "token").chmod(0o700)
    cairn(shared, "save", run, 1, tree)
    shared.run("put", run, 2, "--base", 1, block(shared, "token", b"somewhat longer"))
    cairn(shared, "restore", run, 2, tmp_path / "copy")
    assert (tmp_path / "copy/token").read_bytes() == b"somewhat longer"
    assert rights(tmp_path / "copy/token")[1] == 0o700


@needs_root
def test_one_groups_rights_never_pass_to_another(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"fields/rho": 1, "not for the group": 1})
    give(tree / "fields", -1, 1234, 0o750)
    give(tree / "not for the group", -1, 1234, 0o604)
    cairn(shared, "save", run, 1, tree)
    shared.run("put", run, 2, "--base", 1, block(shared, "results", b"private"))
    for name in "member", "stranger":
        write(tmp_path / name, {"fields/rho": 1, "results": 1})
        give(tmp_path / name / "results", -1, 1234, 0o640)
    cairn(shared, "restore", run, 2, tmp_path / "member")
    assert restore_unprivileged(shared, run, 2, tmp_path / "stranger").returncode == 0
    names = "fields", "results", "not for the group"
    assert [rights(tmp_path / "member" / name) for name in names] == [
        (0, 0o700), (1234, 0o640), (1234, 0o604)]
    assert [rights(tmp_path / "stranger" / name) for name in names] == [(0, 0o700), (0, 0o600), (0, 0o600)]


@needs_root
def test_a_folder_that_a_team_shares(shared: Cluster, run: str, tmp_path: Path) -> None:
    state = write(tmp_path / "state", {"fields/rho": b"1"})
    for folder in state, state / "fields":
        give(folder, 1234, 0, 0o775)
    cairn(shared, "save", run, 1, state)
    write(state, {"fields/rho": b"2", ".cairn-incomplete-0/tree/file": 1})
    give(markers(state)[0], 1234, 0, 0o700)
    refused = restore_unprivileged(shared, run, 1, state)
    assert refused.returncode == REFUSED and "another user's restore" in refused.stderr
    assert (state / "fields/rho").read_bytes() == b"2" and len(markers(state)) == 1
    markers(state)[0].rename(tmp_path / "removed")
    assert restore_unprivileged(shared, run, 1, state).returncode == 0
    assert (state / "fields/rho").read_bytes() == b"1" and os.listdir(state) == ["fields"]


def test_what_each_rank_excluded_stays(shared: Cluster, run: str, tmp_path: Path) -> None:
    folders = [write(tmp_path / f"{rank}", {"state": 1, f"results.{rank}": 1}) for rank in range(2)]
    on_hosts(shared, [0, 0], lambda rank: [
        "save", run, 1, folders[rank], "--per", "rank", "--exclude", f"results.{rank}"])
    on_hosts(shared, [0, 0], lambda rank: [
        "restore", run, 1, folders[rank], "--per", "rank", "--extra", "move"])
    assert sorted(os.listdir(folders[1])) == ["results.1", "state"]


def test_a_block_has_the_access_list_of_the_file_it_replaces(shared: Cluster, run: str,
                                                             tmp_path: Path) -> None:
    target = write(tmp_path / "target", {"listed": 1, "plain": 1})
    os.setxattr(target / "listed", ACCESS_LIST, access_list(named=6, group=0))
    (target / "plain").chmod(0o640)
    os.setxattr(target, "system.posix_acl_default", access_list(named=4, group=4, owner=7))
    shared.run("put", run, 1, block(shared, "listed", b"new"), block(shared, "plain", b"new"))
    shared.run("restore", run, 1, target)
    assert (target / "listed").read_bytes() == (target / "plain").read_bytes() == b"new"
    assert os.getxattr(target / "listed", ACCESS_LIST) == access_list(named=6, group=0)
    assert ACCESS_LIST not in os.listxattr(target / "plain") and rights(target / "plain")[1] == 0o640


def test_one_whom_a_saved_list_shut_out_stays_out(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"user": 1, "group": 1, "nobody": 1})
    os.setxattr(tree / "user", ACCESS_LIST, access_list(named=0, group=4, others=4))
    os.setxattr(tree / "group", ACCESS_LIST, access_list(named=0, group=4, others=4, names_group=True))
    os.setxattr(tree / "nobody", ACCESS_LIST, access_list(named=6, group=4, others=4))
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "restore", run, 1, tree)
    assert [rights(tree / name)[1] for name in ("user", "group", "nobody")] == [0o600, 0o640, 0o644]


@needs_root
@pytest.mark.parametrize("theirs", ["b", "extra"])
def test_a_sticky_folder_is_refused_before_anything_moves(shared: Cluster, run: str, tmp_path: Path,
                                                          theirs: str) -> None:
    state = write(tmp_path / "state", {"a": b"1", "b": b"1"})
    cairn(shared, "save", run, 1, state)
    write(state, {"a": b"2", theirs: b"2"})
    give(state, 1234, 0, 0o1777)
    give(state / theirs, 1234, 0, 0o666)
    assert restore_unprivileged(shared, run, 1, state, "--extra", "move").returncode == INVALID
    assert (state / "a").read_bytes() == b"2" and not markers(state)
    cairn(shared, "restore", run, 1, state, "--extra", "move")


def test_a_restore_in_a_projects_folder_changes_no_rights(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"not for the guest": 1})
    (tree / "not for the guest").chmod(0o640)
    os.setxattr(tree, "system.posix_acl_default", access_list(named=5, group=7, owner=7))
    shared_list = os.getxattr(write(tree, {"shared": 1}) / "shared", ACCESS_LIST)
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "restore", run, 1, tree)
    assert os.getxattr(tree / "shared", ACCESS_LIST) == shared_list and rights(tree / "shared")[1] == 0o660
    assert ACCESS_LIST not in os.listxattr(tree / "not for the guest")
