"""`cairn exec` on rarer uses of stdio and MPI. See journal/dependencies.md."""

from pathlib import Path

import pytest

from exec_support import Site, compiled, preloadable
from faults.cluster import Cluster

pytestmark = preloadable

PATCHED = b"01234567size2345time" + b"0123456789" * 98


def run_case(site: Site, case: str, succeeds: bool = True) -> str:
    program = compiled(site, "corners")
    return site.exec(2, ["--match", "chk*", "--end", "done"], program, case, succeeds=succeeds)


@pytest.mark.parametrize("case", ["relative_seek", "text_mode", "left_open", "any_thread", "in_memory"])
def test_a_stream_is_saved_as_written(shared: Cluster, run: str, tmp_path: Path, case: str) -> None:
    site = Site(shared, run, tmp_path / "job")
    run_case(site, case)
    assert [site.files(version) for version in site.saved()] == [{"chk.0": PATCHED, "chk.1": PATCHED}] * 2


@pytest.mark.parametrize("mpi", ["mpich", "openmpi"])
def test_calls_with_large_counts_order_and_commit(shared: Cluster, run: str, tmp_path: Path,
                                                  mpi: str) -> None:
    site = Site(shared, run, tmp_path / "job", mpi)
    run_case(site, "large_counts")
    assert [site.files(version) for version in site.saved()] == [{"chk": b"ab"}] * 2


def test_a_rare_wide_call_is_refused(shared: Cluster, run: str, tmp_path: Path) -> None:
    site = Site(shared, run, tmp_path / "job")
    assert "ungetwc: this call cannot work" in run_case(site, "wide", succeeds=False)


@pytest.mark.parametrize("mpi", ["mpich", "openmpi"])
def test_calls_with_arrays_of_counts_tell_sizes(shared: Cluster, run: str, tmp_path: Path, mpi: str) -> None:
    site = Site(shared, run, tmp_path / "job", mpi)
    site.exec(2, ["--match", "chk", "--end", "done"], compiled(site, "count_arrays"))
    assert [site.files(version) for version in site.saved()] == [{"chk": b"\0ab" * 6}]


def test_a_signal_handler_may_use_other_files(shared: Cluster, run: str, tmp_path: Path) -> None:
    site = Site(shared, run, tmp_path / "job")
    site.exec(1, ["--match", "out/*", "--end", "done"], compiled(site, "handler"))
    assert [site.files(version) for version in site.saved()] == [{"out/chk": b"a"}]
