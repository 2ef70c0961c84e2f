"""A slip in typing a run's name never reads as "no such run", and makes no second run."""

from pathlib import Path

import pytest
from faults.cluster import Cluster
from support import NOT_FOUND, REFUSED, block, put
from trees import restorers

SLIPS = ["{}/", "{} ", "{}\r", "{}\n", "\t{}", "./{}", "{}//", "{}/.", '"{}"', "\ufeff{}", "{}\u00a0"]


def test_a_mistyped_name_is_refused_with_the_right_one(shared: Cluster, run: str, tmp_path: Path) -> None:
    put(shared, run, 1, 100)
    for name in (run.upper(), *(slip.format(run) for slip in SLIPS)):
        assert f'run "{run}"' in shared.run("restore", name, "restart", tmp_path, code=REFUSED).err
    shared.run("restore", run + "2", "restart", tmp_path, code=NOT_FOUND)


def test_an_accent_is_the_same_however_it_is_typed(shared: Cluster, run: str) -> None:
    put(shared, run + "\u00e9", 1, 100)
    shared.run("newest", run + "e\u0301", code=REFUSED)
    shared.run("newest", run + "\u00c9", code=REFUSED)
    shared.run("newest", run + "\u00e8", code=NOT_FOUND)


def test_every_command_refuses_it(shared: Cluster, run: str, tmp_path: Path) -> None:
    put(shared, run, 1, 100)
    shared.run("persist", run, 1)
    data = block(shared, "key", b"data")
    for command, *rest in (("newest",), ("ls",), ("get", 1, "data"), ("put", 2, data), ("put", "next", data),
                           ("retain", "--keep-last", 1), ("restore", "restart", tmp_path, "--take-over"),
                           ("newest", "--archive", shared.dir / "cluster.toml")):
        assert f'run "{run}"' in shared.run(command, run + "/", *rest, code=REFUSED).err
    for rank in restorers(shared, run + "/", "restart", tmp_path):
        assert f'run "{run}"' in rank.finish(REFUSED).err
    assert run + "/" not in shared.run("ls").text


def test_the_slip_may_be_in_the_first_name(shared: Cluster, run: str) -> None:
    put(shared, run + "\r", 1, 100)
    assert "\\x0d" in shared.run("newest", run, code=REFUSED).err
    assert shared.run("newest", run + "\r").text == "1\n"


@pytest.mark.parametrize("one, other", [("dt-1", "dt1"), ("1.5", "15"), ("a/b", "ab")])
def test_names_that_differ_are_two_runs(shared: Cluster, run: str, one: str, other: str) -> None:
    for name in (one, other):
        put(shared, run + name, 1, 100)


def test_a_credential_learns_of_no_other_run(shared: Cluster, run: str, tmp_path: Path) -> None:
    put(shared, run, 1, 100)
    config = tmp_path / "client.toml"
    shared.run("credential", "issue", run, "--prefix", run.upper(), "--access", "write", "--output", config)
    shared.run("newest", run.upper(), "--config", config, code=NOT_FOUND)
    put(shared, run.upper(), 1, 100, "--config", config)


def test_no_run_is_taken_for_the_cluster(shared: Cluster) -> None:
    put(shared, "/", 1, 100)
    assert all(entry["action"] != "saved" for entry in shared.json("log"))
