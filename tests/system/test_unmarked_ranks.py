"""A command that may have only a part of its version must say how many ranks there are."""

from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from support import INVALID, NOT_FOUND, block
from trees import write


def start(cluster: Cluster, *words: object, **variables: str) -> Command:
    env = {name: value for name, value in cluster.env.items() if name != "CAIRN_RANKS"}
    return Command([str(BIN / "cairn"), *map(str, words)], env | variables)


@pytest.mark.parametrize("verb, flags", [("put", ()), ("put", ("--job", "script")), ("put", ("--rank", 0)),
                                         ("save", ("--per", "rank")), ("save", ("--per", "host")),
                                         ("save", ("--rank", 0))])
def test_no_part_commits_as_the_whole(shared: Cluster, run: str, tmp_path: Path, verb: str,
                                      flags: tuple[object, ...]) -> None:
    part = block(shared, "part", b"part") if verb == "put" else write(tmp_path, {"part": b"part"})
    assert "--ranks 1" in start(shared, verb, run, 1, part, *flags).finish(INVALID).err
    shared.run("ls", run, code=NOT_FOUND)
    start(shared, verb, run, 1, part, *flags, "--ranks", 1).finish()


def test_a_folder_is_a_whole_version(shared: Cluster, run: str, tmp_path: Path) -> None:
    start(shared, "save", run, 1, write(tmp_path, {"all": b"all"})).finish()
    assert shared.run("get", run, 1, "all").out == b"all"


def test_the_environment_may_give_the_count(shared: Cluster, run: str) -> None:
    start(shared, "put", run, 1, block(shared, "all", b"all"), CAIRN_RANKS="1").finish()
    ranks = [start(shared, "put", run, 2, block(shared, f"part-{rank}", b"part"), "--rank", rank,
                   "--job", "j", CAIRN_RANKS="2") for rank in (0, 1)]
    for rank in ranks:
        rank.finish()
    assert [entry["key"] for entry in shared.json("ls", run, 2)] == ["part-0", "part-1"]
    for count in "0", "many":
        assert "CAIRN_RANKS" in start(shared, "put", run, 3, CAIRN_RANKS=count).finish(INVALID).err


def test_a_count_of_one_in_the_environment_hides_no_ranks(shared: Cluster, run: str) -> None:
    put = "put", run, 1, block(shared, "part", b"part")
    start(shared, *put, CAIRN_RANKS="1", PALS_RANKID="0").finish(INVALID)
    start(shared, *put, "--rank", 0, CAIRN_RANKS="1").finish(INVALID)
    shared.run("ls", run, code=NOT_FOUND)
