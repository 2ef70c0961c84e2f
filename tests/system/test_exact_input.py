"""A version that save or put writes is one state of its input, and nothing else."""

import mmap
import os
import pty
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from support import ABORTED, NOT_FOUND, MiB, block, newest
from test_all_or_nothing import keys, shell
from test_changing_files import aborts_if_changed, await_first_share, change_while_reading, mapped, preloading
from trees import cairn, describe, spawn, together, write


@pytest.fixture
def memory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


def test_a_put_changes_no_other_name(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"step-100": b"step 100"})
    os.link(tree / "step-100", tree / "latest")
    cairn(shared, "save", run, 1, tree)
    first, further = (block(shared, name, b"step 200") for name in ("latest", "step-100"))
    refused = shared.run("put", run, 2, "--base", 1, first, code=None)
    assert refused.code != 0 and "are one file" in refused.err and newest(shared, run) == 1
    shared.run("put", run, 3, "--base", 1, further)
    assert shared.run("get", run, 3, "latest").out == b"step 100"
    shared.run("put", run, 4, "--base", 3, block(shared, "latest", b"step 300"))
    assert shared.run("get", run, 4, "step-100").out == b"step 200"
    shared.run("put", run, 5, "--base", 1, first, further)


@pytest.mark.parametrize("new", [b"new", b"newer", b""])
def test_a_file_has_the_time_of_the_put_that_replaced_it(shared: Cluster, run: str, tmp_path: Path,
                                                         new: bytes) -> None:
    def times(version: int) -> list[int]:
        cairn(shared, "restore", run, version, tmp_path / f"{version}", "--look")
        return [(tmp_path / f"{version}" / name).stat().st_mtime_ns for name in ("file", "kept")]

    tree = write(tmp_path / "tree", {"file": b"old", "kept": b"same"})
    for name in "file", "kept":
        os.utime(tree / name, (0, 0))
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "save", run, 2, tree, "--base", 1)
    before = time.time_ns()
    shared.run("put", run, 3, "--base", 2, block(shared, "file", new))
    assert before <= times(3)[0] <= time.time_ns()
    shared.run("put", run, 4, "--base", 3, block(shared, "other", b"x"))
    assert times(4) == times(3) and times(4)[1] == 0
    shared.run("put", run, 5, "--base", 4, block(shared, "file", new.upper()))
    assert times(5)[0] > times(4)[0] and keys(shared, run, 5) == ["file", "kept", "other"]
    cairn(shared, "save", run, 6, tree, "--base", 5)
    shared.run("put", run, 7, "--base", 6, block(shared, "other", b"x"))
    assert times(6) == times(7) == [0, 0]


def test_a_name_that_is_erased_stays_gone(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"a": b"one", "kept": 1})
    os.link(tree / "a", tree / "hard")
    (tree / "soft").symlink_to("a")
    cairn(shared, "save", run, 1, tree)
    shared.run("put", run, 2, "--base", 1, block(shared, "hard", b"two"), block(shared, "soft", b"two"))
    shared.run("put", run, 3, "--base", 2, "--erase", "hard", "--erase", "soft")
    shared.run("put", run, 4, "--base", 1, "--erase", "a", "--erase", "hard")
    shared.run("put", run, 5, "--base", 4, block(shared, "a", b"new"))
    cairn(shared, "save", run, 6, tree, "--base", 3)
    for version, names in (3, "a kept"), (5, "a kept soft"), (6, "a hard kept soft"):
        cairn(shared, "restore", run, version, tmp_path / f"{version}")
        assert sorted(os.listdir(tmp_path / f"{version}")) == names.split()


@pytest.mark.parametrize("ranks", [1, 3])
def test_heirs_keep_the_links_of_a_save(shared: Cluster, run: str, tmp_path: Path, ranks: int) -> None:
    tree = write(tmp_path / "tree", {"a": b"one"})
    os.link(tree / "a", tree / "hard")
    (tree / "soft").symlink_to("a")
    cairn(shared, "save", run, 1, tree)
    shared.run("put", run, 2, "--base", 1, block(shared, "hard", b"two"), block(shared, "soft", b"two"))
    together(shared, ranks, "save", run, 3, tree, "--base", 2)
    shared.run("put", run, 4, "--base", 3, block(shared, "z", b"new"))
    cairn(shared, "restore", run, 4, tmp_path / "4")
    assert sorted(os.listdir(tmp_path / "4")) == ["a", "hard", "soft", "z"]


def test_several_ranks_may_erase_a_link(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"a": b"one", "kept": 1})
    os.link(tree / "a", tree / "hard")
    cairn(shared, "save", run, 1, tree)
    together(shared, 2, "put", run, 2, "--base", 1, "--erase", "a", "--erase", "hard")
    shared.run("put", run, 3, "--base", 2, block(shared, "a", b"new"))
    cairn(shared, "restore", run, 3, tmp_path / "3")
    assert sorted(os.listdir(tmp_path / "3")) == ["a", "kept"]


def test_a_folder_whose_files_stay_keeps_its_mode(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"private/file": b"one"})
    (tree / "private").chmod(0o700)
    cairn(shared, "save", run, 1, tree)
    # Only with a list can a put still hide a folder that has files, as those of older releases could.
    shared.run("put", run, 2, "--base", 1, block(shared, "private", b"two"),
               block(shared, ".cairn/list/0", shared.run("get", run, 1, ".cairn/list/0").out))
    shared.run("put", run, 3, "--base", 2, "--erase", "private")
    cairn(shared, "restore", run, 3, tmp_path / "3")
    assert (tmp_path / "3/private").stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("access", ["store", "load"])
def test_a_hole_filled_through_a_mapping(shared: Cluster, run: str, memory: Path, access: str) -> None:
    with (memory / "field").open("w+b") as file:
        os.pwrite(file.fileno(), os.urandom(8 * MiB), MiB)
        with mmap.mmap(file.fileno(), 0) as cells:
            if access == "store":  # After a load, it does not change the file's times.
                aborts_if_changed(shared, run, "save", memory / "field",
                                  lambda: cells.write_byte(cells[0] + 1))
            else:
                args: list[object] = ["save", run, 1, memory]
                change_while_reading(shared, args, memory / "field", cells.read_byte).finish()


def contained_rank(cluster: Cluster, run: str, tree: Path, number: int, *preloaded: str) -> Command:
    cluster.commands.append(Command([
        "unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc",
        "env", f"LD_PRELOAD={preloading(*preloaded)['LD_PRELOAD']}", str(BIN / "cairn"),
        "save", run, "1", str(tree), "--rank", str(number), "--ranks", "2", "--job", "j"], cluster.env))
    return cluster.commands[-1]


@pytest.mark.parametrize("preloaded", [(), ("network_folder",)], ids=["local", "network"])
@pytest.mark.parametrize("changes", [True, False])
def test_ranks_in_containers_agree_on_a_mapped_file(shared: Cluster, run: str, memory: Path, changes: bool,
                                                    preloaded: tuple[str, ...]) -> None:
    with mapped(write(memory, {"field": 9 * MiB}) / "field") as step:
        first = contained_rank(shared, run, memory, 0, *preloaded)
        await_first_share(shared, run)
        if changes:
            step(2)
        for each in contained_rank(shared, run, memory, 1, *preloaded), first:
            assert ("changed while" in each.finish(ABORTED if changes else 0).err) == changes


@pytest.mark.parametrize("changes", [True, False])
def test_a_file_is_closed_between_two_ranks(shared: Cluster, run: str, tmp_path: Path, changes: bool) -> None:
    tree = write(tmp_path / "tree", {"field": 9 * MiB})
    with mapped(tree / "field") as step:
        first = contained_rank(shared, run, tree, 0)
        await_first_share(shared, run)
        if changes:
            step(2)
    for each in contained_rank(shared, run, tree, 1), first:
        each.finish(ABORTED if changes else 0)


def test_a_command_never_takes_its_input_for_empty(shared: Cluster, run: str, tmp_path: Path) -> None:
    file = write(tmp_path, {"file": b"whole"}) / "file"
    shell(shared, f"cairn put {run} 1 --command a=cat --command b=cat c=- <{file}")
    assert [shared.run("get", run, 1, key).out for key in "abc"] == [b"whole"] * 3
    for version, reader in enumerate(("cat", "cat /dev/stdin", "while read line; do echo $line; done"), 2):
        piped = f"echo piped | cairn put {run} {version} --command 'a={reader}' --command 'b=echo other'"
        assert "does not pass on" in shell(shared, piped, code=ABORTED).err
    shell(shared, f"echo piped | cairn put {run} 5 --command 'b=echo other'")


def test_a_pipe_whose_producer_has_failed_is_not_empty(shared: Cluster, run: str) -> None:
    script = f"exec < <(false); cat; cairn put {run} 1 --command k=gzip"
    assert "does not pass on" in shell(shared, script, code=ABORTED).err


def test_a_start_up_file_hides_no_failure(shared: Cluster, run: str, tmp_path: Path) -> None:
    env = {"BASH_ENV": str(write(tmp_path, {"env": b"set +e +o pipefail\n"}) / "env")}
    spawn(shared, "put", run, 1, "--command", "k=false | gzip; true", env=env).finish(ABORTED)


def test_what_start_up_files_print_is_not_stored(shared: Cluster, run: str, tmp_path: Path) -> None:
    home = write(tmp_path, {".bashrc": b"echo Loading\n", "env":
                            b"echo Also; exec 3>/dev/null; say() { echo data; }\n"})
    as_sshd = {"HOME": str(home), "SSH_CLIENT": "127.0.0.1 50000 22", "SHLVL": "0"}
    spawn(shared, "put", run, 1, "--command", "k=echo data", env=as_sshd).finish()
    spawn(shared, "put", run, 2, "--command", "k=say", env={"BASH_ENV": str(home / "env")}).finish()
    assert [shared.run("get", run, version, "k").out for version in (1, 2)] == [b"data\n"] * 2


@pytest.mark.parametrize("more", [{}, {"BASH_ENV": "~/env"}, {"SHELLOPTS": "noclobber"}])
def test_what_a_script_s_start_up_file_prints_is_not_stored(shared: Cluster, run: str, tmp_path: Path,
                                                            more: dict[str, str]) -> None:
    home = write(tmp_path / "it's home", {"env": b"echo Loading; words=(my data); say() { echo $@; }\n",
                                          "inner": b"#!/bin/bash\nsay ${words[1]}\n",
                                          "outer": b'#!/bin/bash\nsay ${words[0]}; bash "$HOME/inner"\n'})
    env = {"HOME": str(home), "BASH_ENV": "$HOME/env", **more}
    done = spawn(shared, "put", run, 1, "--command", 'k=bash "$HOME/outer"', env=env).finish()
    assert shared.run("get", run, 1, "k").out == b"my\ndata\n" and "Loading" in done.err


def test_a_device_is_not_taken_for_empty(shared: Cluster, run: str) -> None:
    terminal, its_end = pty.openpty()
    for version, device in enumerate(("/dev/zero", os.ttyname(its_end))):
        script = f"cairn put {run} {version} --command 'k=head -c 5' <{device}"
        assert "does not pass on" in shell(shared, script, code=ABORTED).err
    shell(shared, f"cairn put {run} 2 --command 'k=echo data' <{os.ttyname(its_end)}")
    shell(shared, f"cairn put {run} 3 --command k=gzip </dev/null")
    os.close(terminal)
    os.close(its_end)


def test_every_link_leads_to_the_restored_copy_of_its_file(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "state", {"one/field": b"1", "two/field": b"2"})
    (tree / "one/initial").symlink_to(tree / "one/field")
    os.link(tree / "one/initial", tree / "two/initial", follow_symlinks=False)
    (tree / "one/top").symlink_to("..")
    (tree / "one/through").symlink_to("top/../state/one/field")
    cairn(shared, "save", run, 1, tree)
    write(tree, {"one/field": b"later"})
    cairn(shared, "restore", run, 1, tmp_path / "copy")
    links = ["one/initial", "two/initial", "one/through"]
    assert [(tmp_path / "copy" / link).read_bytes() for link in links] == [b"1"] * 3


@pytest.mark.skipif(os.geteuid() != 0, reason="it gives a file to another user")
@pytest.mark.parametrize("changes", [True, False])
def test_ranks_agree_on_another_user_s_mapped_file(shared: Cluster, run: str, memory: Path,
                                                   changes: bool) -> None:
    os.chown(write(memory, {"field": 9 * MiB}) / "field", 65534, 65534)
    test_ranks_in_containers_agree_on_a_mapped_file(shared, run, memory, changes, ())


def test_a_block_may_have_the_key_of_a_list(shared: Cluster, run: str, tmp_path: Path) -> None:
    shared.run("put", run, 1, block(shared, ".cairn/list/0", b"no list"))
    assert keys(shared, run, 1) == [".cairn/list/0"]
    shared.run("get", run, 1, "absent", code=NOT_FOUND)
    tree = tmp_path / "tree"
    cairn(shared, "restore", run, 1, tree)
    assert (tree / ".cairn/list/0").read_bytes() == b"no list"
    cairn(shared, "save", run, 2, tree, "--base", 1)
    cairn(shared, "restore", run, 2, tmp_path / "copy")
    assert describe(tmp_path / "copy") == describe(tree)


def test_a_save_on_a_slow_file_system_makes_progress(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"file": 1})
    for number in range(60):
        (tree / f"slow-{number}").mkdir()
    slow = preloading("slow_status") | {"FAST_LOOKS": "60"}
    spawn(shared, "save", run, 1, tree, "--deadline", "6s", env=slow).finish()


def test_a_link_through_a_link_goes_on_following_it(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"s1/sub/f": 1})
    (tree / "cur").symlink_to("s1")
    (tree / "link").symlink_to(tree / "cur/sub/f")
    cairn(shared, "save", run, 1, tree)
    cairn(shared, "restore", run, 1, tmp_path / "copy")
    assert os.readlink(tmp_path / "copy/link") == "cur/sub/f"
