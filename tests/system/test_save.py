"""cairn save, and the files that it leaves for get and ls."""

import contextlib
import json
import os
import socket
import struct
from collections.abc import Callable
from pathlib import Path

import pytest
from faults.cluster import Cluster, Command, wait_for
from support import ABORTED, INVALID, NOT_FOUND, MiB, block, info, wait_state
from trees import DEEP, awkward, cairn, describe, on_hosts, spawn, together, write


def sent(ranks: list[Command]) -> list[int]:
    return [json.loads(rank.out)["bytes"] for rank in ranks]


def check(cluster: Cluster, run: str, version: int, tree: Path) -> None:
    copy = tree.with_name(f"copy-{version}")
    cairn(cluster, "restore", run, version, copy)
    assert describe(copy) == describe(tree)


@pytest.mark.parametrize("savers, restorers", [(1, 1), (1, 3), (4, 1), (3, 5)])
def test_any_tree_comes_back(shared: Cluster, run: str, tmp_path: Path, savers: int, restorers: int) -> None:
    tree = awkward(tmp_path / "tree")
    shares = sent(together(shared, savers, "save", run, 1, tree, "--json"))
    assert max(shares) < 1.5 * sum(shares) / savers + MiB, "one rank saved most of the large file"
    for _ in ("into nothing", "over itself"):
        ranks = together(shared, restorers, "restore", run, 1, tmp_path / "new/copy")
        assert "".join(rank.text for rank in ranks) == "1\n"
        assert describe(tmp_path / "new/copy") == describe(tree)
    assert (tmp_path / "new/copy/holes").stat().st_blocks * 512 < MiB


def test_get_and_ls_see_files(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = awkward(tmp_path / "tree")
    together(shared, 3, "save", run, 1, tree)
    deep = ("d" * 200 + "/") * DEEP + "bottom"
    sizes = {entry["key"]: entry["size"] for entry in shared.json("ls", run, 1)}
    assert "large" not in [entry["key"] for entry in shared.json("ls", run, 1, "--blocks")]
    assert sizes[deep] == 4 and "link" not in sizes
    assert [key for key in sizes if key.startswith(".cairn")] == [".cairn/list/0", ".cairn/piece/7"]
    for name in ("plain", "empty", "large", "a/second name", ".cairn/list/0", "new\nline"):
        assert sizes[name] == (tree / name).stat().st_size
        assert shared.run("get", run, 1, name).out == (tree / name).read_bytes()
    assert shared.run("get", run, 1, deep).out == b"deep"
    across = shared.run("get", run, 1, "large", "--offset", 4 * MiB - 5, "--length", 10).out
    assert across == (tree / "large").read_bytes()[4 * MiB - 5:4 * MiB + 5]
    shared.run("get", run, 1, "large", "--offset", 14 * MiB, code=INVALID)
    assert "is a folder" in shared.run("get", run, 1, "a", code=NOT_FOUND).err
    shared.run("get", run, 1, "absent", code=NOT_FOUND)


def test_an_empty_folder(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {})
    together(shared, 3, "save", run, 1, tree)
    assert shared.json("ls", run, 1) == []
    check(shared, run, 1, tree)


def test_what_cannot_be_saved_is_named(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"kept": 1, "sub/secret": 1})
    os.mkfifo(tree / "sub/pipe")
    assert 'sub/pipe" is a named pipe' in cairn(shared, "save", run, 1, tree, code=INVALID).err
    with socket.socket(socket.AF_UNIX) as listener:
        folder = os.open(tree, os.O_RDONLY)
        listener.bind(f"/proc/self/fd/{folder}/plug")
        os.close(folder)
    assert "is a socket" in cairn(shared, "save", run, 1, tree, "--exclude", "pipe", code=INVALID).err
    for folder_name in ("absent", "kept"):
        assert folder_name in cairn(shared, "save", run, 1, tree / folder_name, code=INVALID).err
    assert not info(shared, run, 1)

    (tree / "sub/secret").chmod(0)
    exclude = ("--exclude", "sub/p*", "--exclude", "plug")
    ranks = together(shared, 2, "save", run, 1, tree, *exclude, code=None)
    assert all(rank.code != 0 and "secret" in rank.err and "Permission denied" in rank.err for rank in ranks)
    cairn(shared, "save", run, 1, tree, *exclude, "--exclude", "sub")
    assert [entry["key"] for entry in shared.json("ls", run, 1)] == ["kept"]


def test_ranks_that_see_different_trees_abort(shared: Cluster, run: str, tmp_path: Path) -> None:
    for rank in range(2):
        os.utime(write(tmp_path / f"{rank}", {"same size and time": 100}) / "same size and time", (1, 1))
    for one in on_hosts(shared, [0, 1], lambda rank: ["save", run, 1, tmp_path / f"{rank}"], ABORTED):
        assert "--per host" in one.err
    for one in on_hosts(shared, [0, 0], lambda rank: ["save", run, 1, tmp_path / f"{rank}", "--per", "host"],
                        ABORTED):
        assert "--per rank" in one.err
    on_hosts(shared, [0, 0], lambda rank: ["save", run, 1, tmp_path / "0", "--per", ("job", "host")[rank]],
             ABORTED)
    shared.run("newest", run, code=NOT_FOUND)


CHANGES: dict[str, Callable[[Path], object]] = {
    "rewritten": lambda tree: (tree / "sub/small").write_bytes(b"9876"),
    "shortened": lambda tree: os.truncate(tree / "sub/large", MiB),
    "removed": lambda tree: (tree / "sub/large").unlink(),
    "added": lambda tree: (tree / "sub/new").touch(),
    "moved": lambda tree: (tree / "sub").rename(tree / "other"),
}


def has_a_connection(command: Command) -> bool:
    with contextlib.suppress(OSError):
        return any("socket:" in os.readlink(entry) for entry in os.scandir(f"/proc/{command.process.pid}/fd"))
    return False


def test_a_change_between_scan_and_read_aborts(cluster: Cluster, tmp_path: Path) -> None:
    """A save scans, then connects, and reads only when the version is open. Paused nodes hold it there."""
    trees = {name: write(tmp_path / name, {"sub/small": b"1234", "sub/large": 2 * MiB}) for name in CHANGES}
    with cluster.paused(*range(6)):
        saves = {name: spawn(cluster, "save", name, 1, tree) for name, tree in trees.items()}
        wait_for("the scans to end", lambda: all(map(has_a_connection, saves.values())))
        for name, tree in trees.items():
            CHANGES[name](tree)
    for name, save in saves.items():
        assert "changed while it was being saved" in save.finish(ABORTED).err
        wait_state(cluster, name, 1, "aborted")


def test_a_change_between_two_ranks_scans_aborts(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"a": 2 * MiB, "b": 2 * MiB})
    first = spawn(shared, "save", run, 1, tree, "--rank", 0, "--ranks", 2, "--job", "j")
    wait_state(shared, run, 1, "open")
    write(tree, {"0": 3 * MiB})
    cairn(shared, "save", run, 1, tree, "--rank", 1, "--ranks", 2, "--job", "j", code=ABORTED)
    first.finish(ABORTED)


def test_on_a_base_only_changes_are_sent(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"large": 20 * MiB, "whole": 2 * MiB, "same": 100_000, "sly": b"1234",
                                     "gone/file": 10, "becomes a folder": 10, "becomes a link": 10})
    together(shared, 4, "save", run, 1, tree, "--base", "newest")

    before = (tree / "sly").stat()
    write(tree, {"sly": b"4321", "same": (tree / "same").read_bytes(), "new": 1000})
    os.utime(tree / "sly", ns=(before.st_atime_ns, before.st_mtime_ns))
    with (tree / "large").open("r+b") as large:
        large.seek(9 * MiB)
        large.write(b"a change in one piece")
    (tree / "whole").chmod(0o400)
    for name in ("gone/file", "becomes a folder", "becomes a link"):
        (tree / name).unlink()
    write(tree, {"becomes a folder/file": 5})
    (tree / "becomes a link").symlink_to("same")
    ranks = together(shared, 2, "save", run, 2, tree, "--base", 1, "--json")
    assert 4 * MiB < sum(sent(ranks)) < 4 * MiB + 9000
    check(shared, run, 2, tree)

    # Restored files have new inodes, and the same bytes.
    assert sent([cairn(shared, "save", run, 3, tmp_path / "copy-2", "--base", "newest", "--json")])[0] < 9000
    check(shared, run, 3, tree)
    write(tree, {"large": 10})
    cairn(shared, "save", run, 4, tree, "--base", 3)
    check(shared, run, 4, tree)
    assert [entry["key"] for entry in shared.json("ls", run, 4, "--blocks")] == [
        ".cairn/list/0", "becomes a folder/file", "large", "new", "same", "sly", "whole"]
    cairn(shared, "save", run, 5, tree, "--base", 99, code=NOT_FOUND)


def test_put_and_save_build_on_each_other(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"kept": b"1", "replaced": b"2", "erased": b"3", "cut": 9 * MiB})
    together(shared, 2, "save", run, 1, tree)
    shared.run("put", run, 2, block(shared, "replaced", b"X"), block(shared, "sub/added", b"4"),
               block(shared, "cut", b"5"), "--base", "newest", "--erase", "erased",
               "--step", -7, "--time", "2.5e-3")
    assert [info(shared, run, 2)[name] for name in ("base", "step", "time")] == [1, -7, 0.0025]
    cairn(shared, "restore", run, 2, tmp_path / "mixed")
    expected = write(tmp_path / "expected",
                     {"kept": b"1", "replaced": b"X", "sub/added": b"4", "cut": b"5"})
    assert describe(tmp_path / "mixed", exactly=False) == describe(expected, exactly=False)
    cairn(shared, "save", run, 3, tree, "--base", 2, "--history", "trust")
    check(shared, run, 3, tree)
    assert len(shared.json("ls", run, 3, "--blocks")) == 5
    for flags in (("--erase", "kept"), ("--step", "1.5"), ("--time", "nan"), ("--base", "old")):
        assert flags[0] in shared.run("put", run, 4, *flags, code=INVALID).err


def test_a_file_in_pieces_can_be_erased_and_never_comes_back(shared: Cluster, run: str,
                                                             tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"kept": b"1", "cut": 9 * MiB})
    together(shared, 2, "save", run, 1, tree)
    assert "cut" not in [entry["key"] for entry in shared.json("ls", run, 1, "--blocks")]
    shared.run("put", run, 2, "--base", 1, "--erase", "cut")
    shared.run("put", run, 3, "--base", 1, block(shared, "cut", b"new"))
    shared.run("put", run, 4, "--base", 3, "--erase", "cut")
    files = [{entry["key"]: entry["size"] for entry in shared.json("ls", run, version)}
             for version in (2, 3, 4)]
    assert files == [{"kept": 1}, {"kept": 1, "cut": 3}, {"kept": 1}]
    assert info(shared, run, 3)["bytes"] < MiB
    check(shared, run, 1, tree)


def test_folders_of_hosts(shared: Cluster, run: str, tmp_path: Path) -> None:
    hosts = [0, 0, 1, 1, 2]
    trees = [write(tmp_path / f"old-{host}", {f"part-{host}": 2 * MiB, "same name": 10}) for host in range(3)]
    os.link(trees[1] / "part-1", trees[1] / "twin")
    on_hosts(shared, hosts, lambda rank: ["save", run, 1, trees[hosts[rank]], "--per", "host"])

    def restore(version: int, name: str, places: list[int], code: int | None = 0) -> list[Command]:
        return on_hosts(shared, places, lambda rank: [
            "restore", run, version, tmp_path / f"{name}-{places[rank]}", "--per", "host"], code)

    for name, places in (("alike", hosts), ("one each", [0, 1, 2])):
        restore(1, name, places)
        assert [describe(tmp_path / f"{name}-{host}") for host in range(3)] == list(map(describe, trees))
    together(shared, 2, "restore", run, 1, tmp_path / "all")
    assert [describe(tmp_path / f"all/rank-{rank}") for rank in (0, 2, 4)] == list(map(describe, trees))
    assert "would be one file" in restore(1, "clash", [0, 1], None)[0].err
    assert "one rank on each host" in restore(1, "crowded", [0, 0, 0], None)[1].err

    for tree in trees:
        (tree / "same name").unlink()
    ranks = on_hosts(shared, hosts[:4], lambda rank: [
        "save", run, 2, trees[hosts[rank]], "--per", "host", "--base", 1, "--json"])
    assert sum(sent(ranks)) < 9000
    assert [entry["key"] for entry in shared.json("ls", run, 2)] == [
        "rank-0/part-0", "rank-2/part-1", "rank-2/twin"]
    restore(2, "fewer", [0])
    assert describe(tmp_path / "fewer-0", exactly=False) == (
        describe(trees[0], exactly=False) | describe(trees[1], exactly=False))


def test_folders_of_ranks(shared: Cluster, run: str, tmp_path: Path) -> None:
    trees = [write(tmp_path / f"old-{rank}", {"state": 1000}) for rank in range(3)]
    on_hosts(shared, [0] * 3, lambda rank: ["save", run, 1, trees[rank], "--per", "rank"])
    on_hosts(shared, [0] * 3, lambda rank: ["restore", run, "restart", tmp_path / f"{rank}", "--per", "rank"])
    assert [describe(tmp_path / f"{rank}") for rank in range(3)] == list(map(describe, trees))
    shared.run("persist", run, 1)
    for word in "newest", "restart":
        together(shared, 3, "restore", run, word, tmp_path / "none", "--per", "rank", "--archive",
                 shared.dir / "cluster.toml", code=INVALID)


def test_an_empty_folder_does_not_displace_data(shared: Cluster, run: str, tmp_path: Path) -> None:
    empty, full = write(tmp_path / "empty", {"sub/lock": 0}), write(tmp_path / "full", {"state": 10})
    (empty / "latest").symlink_to("sub")
    assert "holds no data" in cairn(shared, "save", run, 1, empty).err
    on_hosts(shared, [0, 1], lambda rank: ["save", run, 2, (full, empty)[rank], "--per", "host"])
    on_hosts(shared, [0, 1], lambda rank: ["save", run, 3, (full, empty)[rank], "--per", "host"])
    ranks = on_hosts(shared, [0, 1], lambda rank: ["save", run, 4, (empty, full)[rank], "--per", "host"],
                     None)
    assert [rank.code for rank in ranks] == [INVALID, ABORTED]
    for rank in together(shared, 2, "save", run, 4, empty, code=INVALID):
        assert "--allow-empty" in rank.err
    cairn(shared, "save", run, 4, full, "--exclude", "*", code=INVALID)
    assert shared.run("newest", run).text == "3\n"
    cairn(shared, "save", run, 4, empty, "--allow-empty")


def test_an_empty_host_is_noticed_on_other_ranks(shared: Cluster, run: str, tmp_path: Path) -> None:
    folders = [write(tmp_path / str(host), {"state": 10}) for host in range(2)]
    on_hosts(shared, [0, 0, 1, 1], lambda rank: ["save", run, 1, folders[rank // 2], "--per", "host"])
    (folders[1] / "state").unlink()
    ranks = on_hosts(shared, [0, 1], lambda rank: ["save", run, 2, folders[rank], "--per", "host"], None)
    assert [rank.code for rank in ranks] == [ABORTED, INVALID]


def test_a_pattern_has_one_meaning(shared: Cluster, run: str, tmp_path: Path,
                                   monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    write(tmp_path / "out", {"restart.h5": 1})
    assert '"./*.h5"' in cairn(shared, "save", run, 1, "out", "--exclude", "out/*.h5", code=INVALID).err
    write(tmp_path / "out", {"out/plot.h5": 1})
    cairn(shared, "save", run, 2, "out", "--exclude", "out/*.h5")
    assert [entry["key"] for entry in shared.json("ls", run, 2)] == ["restart.h5"]


@pytest.mark.parametrize("count", [4096, MiB // 4])
def test_two_changed_signs_are_no_match_for_the_base(shared: Cluster, run: str, tmp_path: Path,
                                                     count: int) -> None:
    """With these low halves, taken from its secret, XXH3 gives both files one digest."""
    words = [0x3FF0 << 48] * count
    words[0] |= 0x396CFEB8
    words[8] |= 0x2C81017C
    for version in 1, 2:
        words[0] ^= 1 << 63
        words[8] ^= 1 << 63
        tree = write(tmp_path / "tree", {"field": struct.pack(f"<{count}Q", *words)})
        cairn(shared, "save", run, version, tree, "--base", "restart")
    check(shared, run, 2, tree)


def test_spellings_of_exclude(shared: Cluster, run: str, tmp_path: Path) -> None:
    top, deep, plain = "secrets/key", "a/b/secrets/key", "a/secrets"
    names = {top, deep, plain, "x[1]", "kept"}
    tree = write(tmp_path / "tree", dict.fromkeys(names, 1))
    cases: dict[str, set[str]] = {
        "secrets": {top, deep, plain}, "secrets/": {top, deep}, "secrets//": {top, deep},
        "./secrets": {top}, "./secrets/": {top}, "/secrets": {top}, "/sec*s/": {top}, "secrets/*": {top},
        "secrets/**": {top}, "**/secrets": {top, deep, plain}, "**/secrets/**": {top, deep},
        "a/**/secrets": {deep, plain}, "a//b/": {deep}, f"{tree}/secrets/": {top},
        os.path.relpath(tree / "secrets"): {top}, "x[1]": {"x[1]"}, "kep?/": set()}
    for version, (pattern, left_out) in enumerate(cases.items()):
        cairn(shared, "save", run, version, tree, "--exclude", pattern)
        assert {entry["key"] for entry in shared.json("ls", run, version)} == names - left_out, pattern


@pytest.mark.parametrize("ranks", [1, 3])
def test_holes_are_skipped(shared: Cluster, run: str, tmp_path: Path, ranks: int) -> None:
    """Reading these holes would take hours."""
    tree, size = write(tmp_path / "tree", {"small": 1}), 1 << 43
    spots = {0: b"head", size // 3: os.urandom(3 * MiB), size // 2 - 2: b"across"}

    def save_and_check(version: int, *flags: object) -> int:
        with (tree / "sparse").open("wb") as file:
            file.truncate(size)
            for offset, data in spots.items():
                os.pwrite(file.fileno(), data, offset)
        total = sum(sent(together(shared, ranks, "save", run, version, tree, "--json", *flags)))
        together(shared, 4 - ranks, "restore", run, version, tmp_path / "copy")
        about = (tmp_path / "copy/sparse").stat()
        assert about.st_size == size and about.st_blocks * 512 < 4 * MiB
        with (tmp_path / "copy/sparse").open("rb") as copy, (tree / "sparse").open("rb") as file:
            for offset in (max(0, spot - MiB) for spot in spots):
                expected = os.pread(file.fileno(), 5 * MiB, offset)
                assert os.pread(copy.fileno(), 5 * MiB, offset) == expected
                assert shared.run("get", run, version, "sparse", "--offset", offset,
                                  "--length", 5 * MiB).out == expected
        return total

    assert save_and_check(1) < 4 * MiB
    assert save_and_check(2, "--base", 1) < 20_000
    spots[size // 3 + 8 * MiB] = spots.pop(size // 3)  # The same data, with other holes.
    save_and_check(3, "--base", 2)


def test_a_file_gains_and_loses_holes(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {name: 2 * MiB for name in "abcd"})
    for version, holes in enumerate((False, True, True, False)):
        for file in tree.iterdir():
            file.write_bytes(b"1" * (MiB if holes else 2 * MiB))
            os.truncate(file, 2 * MiB)
        together(shared, 2, "save", run, version, tree, "--base", "newest")
        check(shared, run, version, tree)
        assert len(shared.json("ls", run, version, "--blocks")) == 6


def test_erase_refuses_what_it_would_get_wrong(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"a": 1, "sub/kept": 1})
    os.link(tree / "a", tree / "b")
    cairn(shared, "save", run, 1, tree)
    for path in ("a", "b", "sub"):
        cairn(shared, "put", run, 2, "--base", 1, "--erase", path, code=INVALID)
    cairn(shared, "put", run, 2, "--base", 1, "--erase", "a", "--erase", "b")
    assert [entry["key"] for entry in shared.json("ls", run, 2)] == ["sub/kept"]
