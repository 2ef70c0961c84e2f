"""Ranks under a real Slurm, with the variables that it passes from one job to the next."""

from collections.abc import Iterator

import pytest
from faults.cluster import BIN, ROOT, Cluster
from slurm import Slurm, running_slurm
from support import INVALID, NOT_FOUND, REFUSED, newest
from trees import write


@pytest.fixture
def slurm(shared: Cluster, run: str) -> Iterator[Slurm]:
    with running_slurm(shared.env | {"RUN": run}) as running:
        yield running


def keys(cluster: Cluster, run: str, version: int) -> list[str]:
    return [block["key"] for block in cluster.json("ls", run, version)]


def test_a_job_submitted_under_mpirun_takes_its_ranks_from_srun(shared: Cluster, run: str,
                                                                slurm: Slurm) -> None:
    for rank in range(4):
        write(slurm.work / f"s{rank}", {"state": b"%d" % rank})
    slurm.run("srun", "-n", 4, "sh", "-c", "cairn save $RUN 1 s$SLURM_PROCID --per rank")
    slurm.script("""
        srun sh -c 'cairn restore $RUN restart r$SLURM_PROCID --per rank'
        srun sh -c 'cairn save $RUN 2 r$SLURM_PROCID --per rank'
        cairn save $RUN 3 r0 2>script || echo "exit $?" >>script
        srun -K0 -n 2 cairn save $RUN 3 r0 2>fewer || echo "exit $?" >>fewer""")
    slurm.run("mpirun", "-n", 4, "sh", "-c", "[ $OMPI_COMM_WORLD_RANK != 0 ] || sbatch -n 4 job.sh")
    slurm.wait_for_jobs()
    assert [(slurm.work / f"r{rank}/state").read_text() for rank in range(4)] == list("0123")
    assert newest(shared, run) == 2
    for name in ("script", "fewer"):
        said = (slurm.work / name).read_text()
        assert "OMPI_COMM_WORLD_SIZE=4" in said and "SLURM_PROCID=0" in said and f"exit {INVALID}" in said


@pytest.mark.parametrize("nodes", [1, 4])
def test_a_script_submitted_by_a_task_is_one_rank(shared: Cluster, run: str, slurm: Slurm,
                                                  nodes: int) -> None:
    write(slurm.work / "s", {"state": 10})
    slurm.script("""
        process_probe $RUN return
        cairn save $RUN 2 s
        mpirun -n 2 sh -c 'cairn put $RUN 3 part/$OMPI_COMM_WORLD_RANK=s/state'""")
    slurm.run("srun", "-N", nodes, "-n", 4, "sh", "-c", "[ $SLURM_PROCID != 0 ] || sbatch -n 4 job.sh")
    slurm.wait_for_jobs()
    assert keys(shared, run, 1) == ["key"] and "state" in keys(shared, run, 2)
    assert keys(shared, run, 3) == ["part/0", "part/1"]


def test_job_ids_that_begin_again_are_other_jobs(shared: Cluster, run: str, slurm: Slurm) -> None:
    def save(version: int) -> None:
        shared.run("save", run, version, write(slurm.work / "s", {"state": b"%d" % version}))

    task = slurm.script("""
        [[ $SLURM_JOB_ID.$SLURM_STEP_ID == 1.0 ]]
        cairn restore $RUN restart $1""")
    save(1)
    slurm.run("srun", "-n", 4, task, "a")
    save(2)
    slurm.stop()
    slurm.start()
    assert slurm.run("srun", "-n", 4, task, "b").text == "2\n"
    assert (slurm.work / "b/state").read_text() == "2"


def test_the_example_starts_a_new_run_and_continues_it(shared: Cluster, run: str, slurm: Slurm) -> None:
    program = slurm.script("""
        [[ $SLURM_PROCID == 0 ]] || exit 0
        [[ ! -e $1/legs ]] || touch $1/finished
        echo $SLURM_JOB_ID >>$1/legs""")
    # Tasks on other nodes are slower to start, so the first step's are still there when task 0 ends.
    slurm.script(f"""
        [[ $SLURM_JOB_ID.${{SLURM_STEP_ID:-}} != 1.0 || $SLURM_NODEID == 0 ]] || sleep 5
        exec {BIN}/cairn "$@" """, "cairn")
    slurm.env["PATH"] = f"{slurm.work}:{slurm.env['PATH']}"
    slurm.batch("-n", 16, ROOT / "examples/slurm/job.sh", run, program)
    shared.run("mark", run, 2, "unfit")
    slurm.batch("-n", 16, ROOT / "examples/slurm/job.sh", run, program)
    assert shared.run("get", run, "restart", "legs").text.split() == ["1", "2"]


def test_a_job_keeps_the_output_file_in_its_folder(shared: Cluster, run: str, slurm: Slurm) -> None:
    shared.run("save", run, 1, write(slurm.work / "case", {"job.out": b"leg 1\n"}))
    slurm.batch("-n", 2, "-o", "case/job.out", "--open-mode=append", slurm.script("""
        srun -K0 cairn restore $RUN restart case || echo "exit $?"
        echo leg 2"""))
    lines = (slurm.work / "case/job.out").read_text().splitlines()
    assert lines[0] == "leg 1" and f"exit {REFUSED}" in lines and lines[-1] == "leg 2"
    assert any("job.out" in line for line in lines)


def test_launchers_inside_an_allocation_give_the_ranks(shared: Cluster, run: str, slurm: Slurm) -> None:
    slurm.script("cairn put $RUN $1 part/${!2}=job.sh ${3:-}", "put")
    # As DeepSpeed and torchrun do, it starts $2 workers in each task, and has its own order of the tasks.
    slurm.script("""
        export WORLD_SIZE=$(($2 * SLURM_NTASKS))
        for ((local = 0; local < $2; ++local)); do
          LOCAL_RANK=$local RANK=$(($2 * (SLURM_NTASKS - 1 - SLURM_PROCID) + local)) ./put $1 RANK --job=w$1 &
          workers+=($!)
        done
        for worker in "${workers[@]}"; do wait $worker; done""", "workers")
    slurm.batch("-N", 4, "-n", 8, slurm.script("""
        mpirun ./put 1 OMPI_COMM_WORLD_RANK
        mpirun -n 2 --map-by node ./put 2 OMPI_COMM_WORLD_RANK
        srun --mpi=pmi2 -N 3 -n 3 ./put 3 PMI_RANK
        srun -N 2 -n 2 ./workers 4 2
        srun -N 2 -n 2 ./workers 5 1
        srun -N 1 -n 1 ./put 6 SLURM_PROCID : -N 2 -n 2 ./put 6 SLURM_PROCID"""))
    for version, ranks in enumerate([8, 2, 3, 4, 2, 3], 1):
        assert keys(shared, run, version) == [f"part/{rank}" for rank in range(ranks)]


@pytest.mark.parametrize("worker", ["RANK=$i WORLD_SIZE=2", "LOCAL_RANK=$i WORLD_SIZE=8",
                                    "NEWRUN_RANK=$((i + 5))"], ids=["fewer", "no-rank", "unknown"])
def test_workers_that_disagree_with_srun_are_refused(shared: Cluster, run: str, slurm: Slurm,
                                                     worker: str) -> None:
    task = slurm.script(f"""
        for i in 0 1; do {worker} cairn put $RUN 1 part/$SLURM_PROCID-$i=job.sh --job j || echo $?; done""")
    launch = slurm.run("srun", "-n", 4, task)
    assert launch.text.split() == [str(INVALID)] * 8 and "SLURM_STEP_NUM_TASKS=4" in launch.err
    shared.run("newest", run, code=NOT_FOUND)
