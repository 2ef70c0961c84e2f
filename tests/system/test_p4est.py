"""The examples and the MPI helper, against real clusters."""

import os
import struct
import subprocess

from faults.cluster import BIN, CRASH, PATIENCE_S, Cluster, wait_for
from support import archive_bytes_read

# This host only, by shared memory and loopback, with any number of ranks on any number of cores.
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--host", "localhost"]
MPI_SETTINGS = {
    "plm": "isolated", "pml": "ob1", "btl": "self,vader", "btl_vader_single_copy_mechanism": "none",
    "oob_tcp_if_include": "lo", "mpi_yield_when_idle": "1",
}


def mpirun(cluster: Cluster, ranks: int, program: str, *args: object, succeeds: bool = True) -> str:
    env = cluster.env | {f"OMPI_MCA_{name}": value for name, value in MPI_SETTINGS.items()}
    # Open MPI leaks from plug-ins that it has unloaded by the time of the report, so none can be suppressed.
    env["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":detect_leaks=0"
    argv = [*MPIRUN, "-n", str(ranks), str(BIN / program), *map(str, args)]
    with subprocess.Popen(argv, env=env, text=True, stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as job:
        try:
            out, err = job.communicate(timeout=2 * PATIENCE_S)
        finally:
            job.terminate()  # Unlike a kill, this lets mpirun end its ranks.
    assert (job.returncode == 0) == succeeds and not CRASH.search(err), out + err
    return out


def blocks(cluster: Cluster, run: str, version: int) -> dict[str, bytes]:
    keys = [block["key"] for block in cluster.json("ls", run, version)]
    return {key: cluster.run("get", run, version, key).out for key in keys}


def cells(saved: dict[str, bytes]) -> list[tuple[int, float]]:
    """The level and density of each."""
    def column(name: str) -> bytes:
        return b"".join(data for key, data in sorted(saved.items()) if key.endswith(name))
    levels = [row[2] for row in struct.iter_unpack("<3i", column("/mesh"))]
    return list(zip(levels, [row[0] for row in struct.iter_unpack("<d", column("/density"))], strict=True))


def states(cluster: Cluster, run: str) -> dict[int, str]:
    return {entry["version"]: entry["state"] for entry in cluster.json("ls", run)}


def test_a_killed_solver_restarts_from_the_archive_on_other_ranks(cluster: Cluster) -> None:
    flags = ("--steps", 120, "--every", 30, "--level", 7)  # Step 30 and 90 lie between two adaptations.
    mpirun(cluster, 8, "p4est_advection", "whole", *flags)

    mpirun(cluster, 8, "p4est_advection", "broken", *flags, "--die-at", 60, succeeds=False)
    wait_for("the abort", lambda: states(cluster, "broken").get(2) == "aborted")
    cluster.run("persist", "broken", 1)
    cluster.run("evict", "broken", 1)
    fetched = archive_bytes_read(cluster)

    assert "restarted from step 30 on 5 ranks" in mpirun(cluster, 5, "p4est_advection", "broken", *flags)
    assert archive_bytes_read(cluster) > fetched
    final = blocks(cluster, "whole", 4)
    assert blocks(cluster, "broken", 4) == final
    cluster.run("mark", "broken", 4, "unfit")
    assert "restarted from step 90 on 2 ranks" in mpirun(cluster, 2, "p4est_advection", "broken", *flags)
    assert blocks(cluster, "broken", 5) == final

    # The comparison means something: the mesh is adaptive, spans several blocks, and has moved on.
    early, late = cells(blocks(cluster, "whole", 1)), cells(final)
    assert len(final) >= 6 and len({level for level, _ in late}) >= 4 and len(early) != len(late)
    masses = [sum(density / 4 ** level for level, density in state) for state in (early, late)]
    assert masses[0] > 0.05 and abs(masses[0] - masses[1]) < 1e-12


def test_the_solver_does_not_depend_on_the_rank_count(shared: Cluster) -> None:
    for ranks in (1, 3, 7):
        mpirun(shared, ranks, "p4est_advection", f"ranks-{ranks}", "--steps", 60, "--every", 60, "--level", 6)
    one, three, seven = (blocks(shared, f"ranks-{ranks}", 1) for ranks in (1, 3, 7))
    assert one and one == three == seven


def test_the_arrays_hold_each_cell_at_its_level(shared: Cluster) -> None:
    mpirun(shared, 3, "p4est_advection", "levels", "--steps", 20, "--every", 20, "--level", 7)
    saved = blocks(shared, "levels", 1)
    mesh = b"".join(data for key, data in sorted(saved.items()) if key.endswith("/mesh"))
    expected = {(f"level/{level}/density", f"{x >> 30 - level},{y >> 30 - level}"): density
                for (x, y, level), (_, density) in zip(struct.iter_unpack("<3i", mesh), cells(saved))}
    found = {(array["array"], line.split()[0]): float(line.split()[1])
             for array in shared.json("ls", "levels", 1, "--arrays")
             for line in shared.run("read", "levels", 1, array["array"]).text.splitlines()}
    assert found == expected and len(found) > 1024


def test_objects_outlive_mpi_and_each_launch_has_one_token(shared: Cluster) -> None:
    tokens = []
    for run in ("launch-a", "launch-b"):
        lines = [line.split() for line in mpirun(shared, 4, "mpi_probe", run).splitlines()]
        named = [line[1:] for line in lines if line[0] == "participant"]
        places = sorted((int(rank), int(ranks)) for rank, ranks, _ in named)
        assert places == sorted([(rank % size, size) for size in (4, 2, 1) for rank in range(4)])
        (token,) = {token for _, _, token in named}
        tokens.append(token)
        assert sum(line[0] == "refused:" for line in lines) == 4

        assert shared.run("get", run, 1, "3").text == token
        wait_for("the abort", lambda: states(shared, run).get(2) == "aborted")
    assert tokens[0] != tokens[1]


def test_the_minimal_example_goes_on_where_it_stopped(shared: Cluster) -> None:
    shared.run(program="minimal")
    shared.run(program="minimal")
    heat = 1000.0
    for _ in range(60):
        heat *= 0.99
    assert shared.run("get", "minimal", "newest", "heat").out == struct.pack("<d", heat) * 64 * 64
