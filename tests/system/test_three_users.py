"""Three credentials share a cluster under a real Slurm, each with the documented batch script."""

from faults.cluster import ROOT, Cluster, wait_for
from slurm import running_slurm
from support import NOT_FOUND, REFUSED

# It has three legs, and notes the job of each. The second lasts while the file $1 exists.
SOLVER = """
    [[ $SLURM_PROCID == 0 ]] || exit 0
    echo $SLURM_JOB_ID >>$2/legs
    legs=$(wc -l <$2/legs)
    while [[ $legs == 2 && -e $1 ]]; do touch $1.$SLURM_JOB_ID; sleep 0.2; done
    ((legs < 3)) || touch $2/finished"""


def test_a_first_start_a_kill_a_chained_job_going_back_and_a_deletion(shared: Cluster) -> None:
    config = {user: shared.dir / f"{user}.toml" for user in ("ada", "bob", "cy")}
    for user, file in config.items():
        shared.run("credential", "issue", user, "--access", "write", "--prefix", f"{user}/", "--output", file)
        shared.run("quota", f"{user}/", "--buffer", "100MiB", "--archive", "1GiB")

    def cairn(user: str, *args: object, code: int = 0) -> str:
        return shared.run(*args, "--config", config[user], code=code).text

    def legs(user: str) -> list[str]:
        return cairn(user, "get", f"{user}/run", "restart", "legs").split()

    with running_slurm(shared.env) as slurm:
        solver = slurm.script(SOLVER)

        def submit(user: str, *flags: str) -> str:
            return slurm.run("env", f"CAIRN_CONFIG={config[user]}", "sbatch", "--parsable", "-n", 2, *flags,
                             ROOT / "examples/slurm/job.sh", f"{user}/run", solver, user).text.strip()

        def wait_for_end(*jobs: str) -> None:
            wait_for("the jobs", lambda: not slurm.run("squeue", "-h", "-j", ",".join(jobs)).text)

        (slurm.work / "ada").touch()
        first = {user: submit(user) for user in config}
        chained = submit("ada", f"--dependency=afterany:{first['ada']}")
        wait_for("the second leg", (slurm.work / f"ada.{first['ada']}").exists)
        remove = "cairn", "rm", "ada/run", "--all", "--yes", "--config", config["ada"]
        wait_for("the end of its save", lambda: "in Slurm's queue" in slurm.run(*remove, code=REFUSED).err)
        slurm.run("scancel", first["ada"])  # A time limit does the same, but takes over a minute.
        wait_for_end(*first.values())
        (slurm.work / "ada").unlink()

        cairn("bob", "rewind", "bob/run", "step:1")
        cairn("bob", "rm", "cy/run", "--all", "--yes", code=REFUSED)
        assert legs("cy") == [first["cy"]] * 3
        slurm.run("cairn", "rm", "cy/run", "--all", "--yes", "--config", config["cy"])
        cairn("cy", "ls", "cy/run", code=NOT_FOUND)
        again = {user: submit(user) for user in ("bob", "cy")}
        wait_for_end(chained, *again.values())

    assert legs("ada") == [first["ada"], chained, chained]
    assert legs("bob") == [first["bob"], again["bob"], again["bob"]]
    assert legs("cy") == [again["cy"]] * 3
    assert [(entry["credential"], entry["batch_job"].split()[0]) for entry in shared.json("log", "ada/run")
            ] == [("ada", f"SLURM_JOB_ID={job}") for job in legs("ada")]
    assert "ada/run" in cairn("ada", "du") and "bob" not in cairn("ada", "du")
