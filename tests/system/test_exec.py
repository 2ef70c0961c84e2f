"""`cairn exec` on programs that know nothing of it. Each is killed, and restarted on fewer ranks."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from exec_support import PROGRAMS, Site, complaints, files_in, preloadable
from faults.cluster import BIN, Cluster, wait_for

pytestmark = preloadable

ONE_FILE = ["--match", "chk*", "--end", "close", "--restart", "{name}"]
FOLDERS = ["--match", "chk*", "--end", "rename", "--restart", "{name}"]
PARTS = ["--match", "chk*.info", "--match", "chk*", "--end", "chk*.info", "--restart", "{name}"]
ROMIO = {"OMPI_MCA_io": "romio321"}


def build(folder: Path, mpi: str, source: str, *flags: str) -> Path:
    compiler = {".c": "mpicc", ".cpp": "mpicxx", ".F90": "mpifort"}[Path(source).suffix]
    subprocess.run([f"{compiler}.{mpi}", "-O1", "-D_FORTIFY_SOURCE=2", "-DOMPI_SKIP_MPICXX",
                    PROGRAMS / source, *flags, "-o", folder / "program"], check=True)
    return folder / "program"


def check_restart(site: Site, flags: list[str], program: list[object], first: str, notes: int = 0) -> None:
    """`first` is the name of the first checkpoint."""
    plain = Site(site.cluster, site.run, site.folder.with_name("plain"), site.mpi, site.env)
    plain.launch(4, *program, 1)
    plain.launch(3, *program, 2, first)

    output = site.exec(4, flags, *program, 2, succeeds=False, DIE_AT="2")
    assert len(site.saved()) == 1 and len(complaints(output)) == notes, output
    assert not [file for file in site.folder.rglob("[!.]*") if file.is_file() and ".cairn-" not in str(file)]
    site.exec(3, flags, *program, 2)
    for step, version in enumerate(site.saved(), 1):
        expected = files_in(plain.folder, f"chk{step}")
        assert sum(map(len, expected.values())) > 50_000
        assert site.files(version) == expected
    assert len(site.saved()) == 2 and site.left() == []


@pytest.mark.parametrize("env", [{}, ROMIO], ids=["ompio", "romio"])
def test_h5py(shared: Cluster, run: str, tmp_path: Path, env: dict[str, str]) -> None:
    site = Site(shared, run, tmp_path / "job", env=env)
    check_restart(site, ONE_FILE, [sys.executable, PROGRAMS / "fields.py"], "chk1.h5")


def test_romio_in_a_folder_that_calls_itself_nfs(shared: Cluster, run: str, tmp_path: Path) -> None:
    as_nfs = ["env", f"LD_PRELOAD={BIN.parent}/lib/libnetwork_folder.so"]
    site = Site(shared, run, tmp_path / "job", env=ROMIO, on_host=as_nfs)
    # Unlike NFS, the folder refuses unaligned direct writes, so the job says that it keeps no copy.
    check_restart(site, ONE_FILE, [build(tmp_path, "openmpi", "view.c")], "chk1", notes=1)


@pytest.mark.parametrize(("mpi", "source", "flags", "exec_flags", "first"), [
    pytest.param("openmpi", "netcdf.c", ["-lpnetcdf"], ONE_FILE, "chk1.nc", id="pnetcdf"),
    pytest.param("openmpi", "forest.c", ["-lp4est", "-lsc"], ONE_FILE, "chk1.p4est", id="p4est"),
    pytest.param("openmpi", "view.c", [], ONE_FILE, "chk1", id="c-openmpi"),
    pytest.param("mpich", "view.c", [], ONE_FILE, "chk1", id="c-mpich"),
    pytest.param("mpich", "folders.cpp", ["-std=c++17"], FOLDERS, "chk1", id="cpp-mpich"),
    pytest.param("openmpi", "units.F90", ["-DMPI_MODULE=mpi"], PARTS, "chk1.info", id="fortran-openmpi"),
    pytest.param("mpich", "units.F90", ["-DMPI_MODULE=mpi_f08"], PARTS, "chk1.info", id="fortran-mpich"),
])
def test_a_compiled_program(shared: Cluster, run: str, tmp_path: Path, mpi: str, source: str,
                            flags: list[str], exec_flags: list[str], first: str) -> None:
    program = build(tmp_path, mpi, source, *flags)
    check_restart(Site(shared, run, tmp_path / "job", mpi), exec_flags, [program], first)


@pytest.mark.parametrize("mpi", ["openmpi", "mpich"])
def test_rows_that_are_not_saved_come_back(shared: Cluster, run: str, tmp_path: Path, mpi: str) -> None:
    program = build(tmp_path, mpi, "view.c")
    plain, site = (Site(shared, run, tmp_path / name, mpi) for name in ("plain", "job"))
    plain.launch(2, program, 2)
    site.exec(3, ["--match", "chk*", "--end", "typo"], program, 2, succeeds=False)
    assert site.saved() == [] and site.unsaved() == files_in(plain.folder) != {}


@pytest.fixture
def two_hosts(shared: Cluster, run: str, tmp_path: Path) -> Iterator[Site]:
    """Odd and even ranks talk by TCP, and see the folder through two mounts that cache sizes and names."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this user may not use FUSE")
    enter = ["sh", "-c", f'cd {tmp_path}/host$((OMPI_COMM_WORLD_RANK % 2)) && exec "$@"', "sh"]
    by_tcp = {"OMPI_MCA_btl": "self,tcp", "OMPI_MCA_btl_tcp_if_include": "lo"}
    site = Site(shared, run, tmp_path / "job", env=by_tcp, on_host=enter)
    with contextlib.ExitStack() as mounts:
        for host in tmp_path / "host0", tmp_path / "host1":
            host.mkdir()
            options = ["-f", "--no-allow-other", "-o", "attr_timeout=60,entry_timeout=60"]
            mount = mounts.enter_context(subprocess.Popen(["bindfs", *options, site.folder, host]))
            mounts.callback(mount.terminate)
            wait_for("the mount", host.is_mount)
        yield site


def test_h5py_on_two_hosts(two_hosts: Site) -> None:
    check_restart(two_hosts, ONE_FILE, [sys.executable, PROGRAMS / "fields.py"], "chk1.h5")


def test_a_read_gets_what_another_host_has_written(two_hosts: Site) -> None:
    program = [sys.executable, PROGRAMS / "calls.py", "small_read_by_a_send"]
    assert "was given b'abcc'" in two_hosts.exec(2, ONE_FILE, *program, succeeds=False)


@pytest.mark.parametrize("case", ["appends_in_turn", "sizes_in_turn"])
def test_a_rank_sees_how_far_another_host_has_written(two_hosts: Site, tmp_path: Path, case: str) -> None:
    program = [sys.executable, PROGRAMS / "calls.py", case]
    Site(two_hosts.cluster, two_hosts.run, tmp_path / "plain").launch(2, *program)
    two_hosts.exec(2, ["--match", "chk*", "--end", "done"], *program)
    assert two_hosts.files(1) == files_in(tmp_path / "plain", "chk")


def test_folders_on_two_hosts(two_hosts: Site, tmp_path: Path) -> None:
    check_restart(two_hosts, FOLDERS, [build(tmp_path, "openmpi", "folders.cpp", "-std=c++17")], "chk1")


def test_a_file_that_an_exception_closes_ends_nothing(shared: Cluster, run: str, tmp_path: Path) -> None:
    site = Site(shared, run, tmp_path / "job")
    site.exec(1, ["--match", "chk*", "--end", "chk*"], build(tmp_path, "openmpi", "unwinding.cpp"))
    assert site.saved() == [1]


def test_lammps(shared: Cluster, run: str, tmp_path: Path) -> None:
    lammps = ["lmp", "-in", PROGRAMS / "in.melt", "-log", "none", "-screen", "none", "-var", "last"]
    plain = Site(shared, run, tmp_path / "plain")
    plain.launch(4, *lammps, 50)
    plain.launch(3, *lammps, 60, "-var", "from", 40)

    site = Site(shared, run, tmp_path / "job")
    flags = ["--match", "chk.*.base", "--match", "chk.*", "--end", "chk.*.[0-9]*",
             "--restart", "-var from {number}"]
    site.exec(4, flags, *lammps, 50)
    site.exec(3, flags, *lammps, 60)
    assert [site.files(version) for version in site.saved()] == [
        files_in(plain.folder, f"chk.{step}.") for step in (20, 40, 60)]
    assert sorted(site.files(3)) == ["chk.60.0", "chk.60.1", "chk.60.2", "chk.60.base"] and site.left() == []


def test_it_restarts_from_a_version_that_save_wrote(shared: Cluster, run: str, tmp_path: Path) -> None:
    program = build(tmp_path, "openmpi", "view.c")
    plain = Site(shared, run, tmp_path / "plain")
    plain.launch(2, program, 2)
    (tmp_path / "first").mkdir()
    shutil.copy(plain.folder / "chk1", tmp_path / "first")
    shared.run("save", run, 7, tmp_path / "first", "--step", 100)

    assert "a real file of that name is in the way" in plain.exec(1, ONE_FILE, program, 2, succeeds=False)
    site = Site(shared, run, tmp_path / "job")
    # The words pass through a script, which is not yet the MPI program.
    site.exec(3, [*ONE_FILE, "--take-over"], "bash", "-c", '"$@"; exit', "bash", program, 2)
    assert {version["version"]: version["step"] for version in shared.json("ls", run)} == {7: 100, 8: 101}
    assert shared.run("get", run, 8, "chk2").out == (plain.folder / "chk2").read_bytes()
