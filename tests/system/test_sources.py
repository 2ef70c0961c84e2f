"""The store never chooses a parent: all that a save's job may continue must be the restart point."""

import json
import shlex
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from jobs import jobs_in
from support import ABORTED, INVALID, REFUSED, block, info, start_rank
from test_history import BatchJob, steps
from test_processes import under
from trees import write


def script(cluster: Cluster, top: Path, text: str, code: int = 0, **variables: str) -> Command:
    (top / "script").write_text(text)
    env = cluster.env | {"PATH": f"{BIN}:{cluster.env['PATH']}"} | variables
    return Command(["bash", "-e", str(top / "script")], env).finish(code)


@pytest.mark.parametrize("tokens", [True, False])
def test_a_fresh_start_is_refused_in_a_run_without_steps(shared: Cluster, run: str, tmp_path: Path,
                                                         tokens: bool) -> None:
    def put(state: str) -> str:
        return f"cairn put {run} next --command 'x=printf {state}' {f'--job {state}' * tokens}"

    script(shared, tmp_path, f"{put('real')}\n{put('real')}\n")
    assert "--history trust" in script(shared, tmp_path, put("fresh"), REFUSED).err
    assert shared.run("get", run, "restart", "x").out == b"real" and len(shared.json("ls", run)) == 2
    script(shared, tmp_path, put("fresh") + " --history afresh")
    assert [entry["abandoned"] for entry in shared.json("ls", run)] == [True, True, False]


@pytest.mark.parametrize("form",
                         ["{}", "id=$({}; exit)", "(cd /; ls; {}) | cat", "timeout 600 nice {}",
                          "{} &\nwait $!", "setsid --wait {}", "exec {}", "exec timeout 600 {}",
                          "dash -c '{} >/dev/null'", "dash -c 'timeout 600 {}'"])
def test_a_command_belongs_to_the_script_that_started_it(shared: Cluster, run: str, tmp_path: Path,
                                                         form: str) -> None:
    folder = write(tmp_path / "state", {"x": b"x"})
    save = form.format(f"cairn save {run} next {folder}")
    shared.run("save", run, "next", folder)
    if "exec" not in form:  # A script that turns into its only command has started none.
        script(shared, tmp_path, f"set -o pipefail; {save}", REFUSED)
    script(shared, tmp_path, f"set -o pipefail; cairn restore {run} restart {folder}; {save}")
    assert "saved or read version 1" in shared.run("save", run, "next", folder, code=REFUSED).err


def test_a_restore_through_sh_is_a_source_of_its_caller(shared: Cluster, run: str, tmp_path: Path) -> None:
    """As under Python's os.system. A shell with several commands is a script of its own."""
    folder = write(tmp_path / "state", {"x": b"x"})
    save, restore = f"cairn save {run} next {folder}", f"cairn restore {run} 1 {folder}"
    said = script(shared, tmp_path, f"{save}; {save}; dash -c '{restore}'; {save}", REFUSED).err
    assert "versions 1 and 2" in said
    for other in f"{save}; exit", f"{save} && exit", f"eval {save}":
        said = script(shared, tmp_path, f"{save} --from restart; dash -c '{other}'", REFUSED).err
        assert "neither saved nor read" in said


NESTED = ["dash -c 'cd . && {}; exit'", "echo | xargs {}", "bash -c \"dash -c 'ls; {}; exit'; exit\"",
          "setsid --wait dash -c 'true; {}; exit'", "python3 -c 'import os; os.system(\"cd .; {}; exit\")'"]


@pytest.mark.parametrize("form", NESTED)
def test_a_restore_counts_for_all_processes_above_it(shared: Cluster, run: str, tmp_path: Path,
                                                     form: str) -> None:
    folder = write(tmp_path / "state", {"x": b"x"})
    save = f"cairn save {run} next {folder}"
    # Another folder, so that only the processes tie it to the save.
    old, new = (form.format(f"cairn restore {run} {version} {tmp_path}/input") for version in (1, "restart"))
    assert "versions 1 and 2" in script(shared, tmp_path, f"{save}; {save}; {old}; {save}", REFUSED).err
    # A save outdates it, and so does a restore that begins anew.
    script(shared, tmp_path, f"""{new}; {save}; {new}; {save}; {save}
                                 {old}; cairn restore {run} restart {folder} --take-over; {save}
                                 {old}; {save} --from 1 --history branch; {save}""")
    assert [entry["parent"] for entry in shared.json("ls", run)] == [None, 1, 2, 3, 4, 5, 1, 7]


# No process ties these to their script.
CONTAINER = "unshare -rpf --mount-proc {}"
ORPHAN = "(parent=$BASHPID; (while [ -e /proc/$parent ]; do sleep 0.02; done; exec {}) &) | cat"
HIDDEN = [CONTAINER, "unshare -rpf --mount-proc bash -c 'ls; {}; exit'", "{} --job elsewhere",
          "rm -f done; (bash -c 'sleep 0.2; {}; touch done' &); until [ -e done ]; do sleep 0.1; done"]


@pytest.mark.parametrize("form", HIDDEN)
def test_a_restore_counts_for_the_next_save_of_its_folder(shared: Cluster, run: str, tmp_path: Path,
                                                          form: str) -> None:
    write(tmp_path / "state", {"x": b"x"})
    (tmp_path / "link").symlink_to("state")
    save = f"cairn save {run} next state"
    old, new, plot, look = (form.format(f"cairn restore {run} {what}")
                            for what in ("1 link", "restart link", "1 plot", "1 link --look"))
    plot = CONTAINER.format(f"cairn restore {run} 1 plot") if "&)" in form else plot  # An orphan's counts.
    said = script(shared, tmp_path, f"cd {tmp_path}; {save}; {save}; {old}; {save}", REFUSED).err
    assert "versions 1 and 2" in said
    restart = f"cairn restore {run} restart input --take-over"
    assert "versions 1 and 2" in script(shared, tmp_path, f"cd {tmp_path}; {restart}; {save}", REFUSED).err
    # It blesses no save.
    said = script(shared, tmp_path, f"cd {tmp_path}; {new}; {save}", REFUSED).err
    assert "neither saved nor read" in said
    script(shared, tmp_path, f"""cd {tmp_path}; cairn restore {run} restart input
                                 {plot}; {look}; {save}
                                 {old}; {new}; {save}
                                 {old}; {save} --history trust
                                 {old}; rm -r state; cp -r input state; {save}
                                 {old}; {save} --from 1 --history branch; {save}""")
    assert [entry["parent"] for entry in shared.json("ls", run)] == [None, 1, 2, 3, 4, 5, 1, 7]


@pytest.mark.parametrize(("restored", "saved"), [("state/sub", "state"), ("state", "state/sub")])
def test_a_restore_counts_for_folders_in_and_around_its_own(shared: Cluster, run: str, tmp_path: Path,
                                                            restored: str, saved: str) -> None:
    write(tmp_path / "state", {"sub/x": b"x"})
    save = f"cairn save {run} next {saved}"
    old = CONTAINER.format(f"cairn restore {run} 1 {restored} --extra keep")
    said = script(shared, tmp_path, f"cd {tmp_path}; {save}; {save}; {old}; {save}", REFUSED).err
    assert "versions 1 and 2" in said


def in_own_group(cluster: Cluster, top: Path, text: str, code: int = 0) -> Command:
    """As a terminal's shell or a scheduler starts a script."""
    (top / "inner").write_text(text)
    return script(cluster, top, f"cd {top}; setsid --wait bash -e inner; exit", code)


@pytest.mark.parametrize("form", [ORPHAN, ORPHAN.format("bash -c 'ls; timeout 600 {}; exit'")])
def test_an_orphans_restore_counts_for_its_process_group(shared: Cluster, run: str, tmp_path: Path,
                                                         form: str) -> None:
    write(tmp_path / "state", {"x": b"x"})
    save, put = f"timeout 600 cairn save {run} next state", f"cairn put {run} next x=state/x"
    old, new, look = (form.format(f"cairn restore {run} {what}")
                      for what in ("1 input", "restart input", "1 input --look"))
    assert "versions 1 and 2" in in_own_group(shared, tmp_path, f"{save}; {save}; {old}; {save}", REFUSED).err
    in_own_group(shared, tmp_path, f"{save} --from 2; {look}; {save}")
    assert "neither saved nor read" in in_own_group(shared, tmp_path, f"{new}; {save}", REFUSED).err
    # Another group's does not.
    (tmp_path / "other").write_text(old)
    in_own_group(shared, tmp_path, f"{save} --from 4; setsid --wait bash other; {save}")
    assert "versions 1 and 7" in in_own_group(shared, tmp_path, f"{save} --from 6; {old}; {put}", REFUSED).err


def test_nothing_can_tell_a_containers_restore_from_anothers_plot(shared: Cluster, run: str,
                                                                  tmp_path: Path) -> None:
    """Whether the solver reads `input` is all that differs. One token ties the two together."""
    write(tmp_path / "state", {"x": b"x"})
    save, old = f"cairn save {run} next state", CONTAINER.format(f"cairn restore {run} 1 input")
    script(shared, tmp_path, f"cd {tmp_path}; {save}; {save}; {old}; cp input/x state; {save}")
    assert info(shared, run, 3)["parent"] == 2
    said = script(shared, tmp_path, f"cd {tmp_path}; {save} --job j --from 3; {old} --job j; {save} --job j",
                  REFUSED).err
    assert "versions 1 and 4" in said


@pytest.mark.parametrize(("flags", "batch"), [("", {}), ("--job one", {}), ("", {"SLURM_JOB_ID": "101"})])
def test_a_restore_from_the_archive_is_a_source(shared: Cluster, run: str, tmp_path: Path, flags: str,
                                                batch: dict[str, str]) -> None:
    write(tmp_path / "state", {"x": b"x"})
    save = f"cairn save {run} next state {flags}"
    old = f"cairn persist {run} 1; cairn restore {run} 1 input {flags} --archive {shared.dir}/cluster.toml"
    said = script(shared, tmp_path, f"""cd {tmp_path}; {save}; {save}; {old} --look; {save}
                                        {old}; cairn restore {run} restart input --take-over {flags}; {save}
                                        {old}; {save} && exit 1
                                        {save} --from 1 --history branch; {save}""", 0,
                  **batch, XDG_STATE_HOME=f"{tmp_path}/home").err
    assert "versions 1 and 4" in said
    assert [entry["parent"] for entry in shared.json("ls", run)] == [None, 1, 2, 3, 1, 5]
    assert not list(tmp_path.glob("home/cairn/restores/*/*"))


def test_a_restore_from_the_archive_that_may_be_partial_blesses_no_save(shared: Cluster, run: str,
                                                                        tmp_path: Path) -> None:
    def launch(code: int, verb: str, version: object, *flags: object) -> str:
        ranks = [shared.spawn(verb, run, version, tmp_path / str(rank), "--per", "rank", "--rank", rank,
                              "--ranks", 2, *flags) for rank in (0, 1)]
        return "".join(rank.finish(code).err for rank in ranks)

    for rank in "01":
        write(tmp_path / rank, {"x": b"x"})
    for step in 1, 2:
        launch(0, "save", "next", "--job", "first", "--step", step)
    shared.run("persist", run, 2)
    archive = "--archive", shared.dir / "cluster.toml"
    launch(0, "restore", 1, "--job", "first", *archive)
    assert "versions 1 and 2" in launch(REFUSED, "save", "next", "--job", "first", "--step", 3)
    launch(0, "restore", 2, "--job", "second", *archive)
    assert "neither saved nor read" in launch(REFUSED, "save", "next", "--job", "second", "--step", 3)
    launch(0, "save", "next", "--job", "second", "--step", 3, "--history", "trust")


@pytest.mark.parametrize("flags", ["", "--per rank --job one --ranks 2"])
def test_a_note_counts_once(shared: Cluster, run: str, tmp_path: Path, flags: str) -> None:
    """It may be delivered again by a late rank, or from a home that cannot be written."""
    def by_all(command: str) -> str:
        ranks = f"{command} 1 {flags} --rank 1 & {command} 0 {flags} --rank 0; wait $!"
        return ranks if flags else f"{command} 0"

    for rank in "01":
        write(tmp_path / rank, {"x": b"x"})
    first, *later = (by_all(f"cairn save {run} next --step {step}") for step in (1, 2, 3, 4))
    restore = by_all(f"cairn restore {run} 1 --archive {shared.dir}/cluster.toml")
    text = "; ".join([f"cd {tmp_path}", first, f"cairn persist {run} 1", restore, "cp -r home kept",
                      *(f"cp -rT kept home; {save}" for save in later)])
    script(shared, tmp_path, text, XDG_STATE_HOME=f"{tmp_path}/home")
    assert [entry["parent"] for entry in shared.json("ls", run)] == [None, 1, 2, 3]


def test_a_restore_that_can_leave_no_note_changes_nothing(shared: Cluster, run: str, tmp_path: Path) -> None:
    shared.run("save", run, 1, write(tmp_path / "state", {"x": b"x"}))
    shared.run("persist", run, 1)
    restore = f"cairn restore {run} 1 {tmp_path}/copy --archive {shared.dir}/cluster.toml"
    assert "give --look" in script(shared, tmp_path, restore, REFUSED, XDG_STATE_HOME="/dev/null").err
    assert not (tmp_path / "copy/x").exists()
    script(shared, tmp_path, f"{restore} --look", XDG_STATE_HOME="/dev/null")


def test_a_restore_with_a_readers_credential_is_a_source(shared: Cluster, run: str, tmp_path: Path) -> None:
    write(tmp_path / "state", {"x": b"x"})
    reads = "--config reader.toml"
    save, old = f"cairn save {run} next state", f"cairn restore {run} 1 input {reads}"
    issue = f"cairn credential issue {run} --access read --all-runs --output reader.toml"
    text = f"cd {tmp_path}; {issue}; {save}; {save}; {old}; cairn restore {run} 2 plot --look {reads}; {save}"
    assert "versions 1 and 2" in script(shared, tmp_path, text, REFUSED).err


def test_a_restore_between_two_jobs_is_a_source(shared: Cluster, run: str, tmp_path: Path) -> None:
    """Another cluster's run of the same name neither counts its note nor spoils it."""
    with jobs_in(tmp_path) as jobs:
        write(tmp_path / "state", {"x": b"x"})
        save = f"cairn job --archive archive --interface lo --timeout 3m -- cairn save {run} next state"
        old = f"cairn restore {run} 1 input --archive archive"
        other = f"cairn save {run} next state --config {shared.dir}/client.toml --job other"
        (tmp_path / "script").write_text(f"{save}; {save}; {old}; {other}; {other}; {save}")
        assert "versions 1 and 2" in jobs.spawn("bash", "-e", "script").finish(REFUSED).err


def test_a_script_that_saves_leaves_its_caller_no_source(shared: Cluster, run: str, tmp_path: Path) -> None:
    folder = write(tmp_path / "state", {"x": b"x"})
    shared.run("save", run, "next", folder, "--job", "first")
    turn = f"cairn restore {run} restart {folder}; cairn save {run} next {folder}"
    script(shared, tmp_path, f"dash -c '{turn}; exit'; dash -c '{turn}; exit'; {turn}")


@pytest.mark.parametrize(("restores", "saves"), [("{}", NESTED[0]), (NESTED[3], NESTED[3])])
def test_an_own_id_hides_no_restore_beside_it(shared: Cluster, run: str, tmp_path: Path,
                                              restores: str, saves: str) -> None:
    folder = write(tmp_path / "state", {"x": b"x"})
    first, second, third, fourth = (saves.format(f"cairn save {run} {id} {folder}") for id in range(1, 5))
    old = restores.format(f"cairn restore {run} 1 {tmp_path}/input")
    assert "started beside it" in script(shared, tmp_path, f"{first}; {second}; {old}; {third}", REFUSED).err
    script(shared, tmp_path, f"cairn save {run} 3 {folder} --history trust; {fourth}")


def test_an_orphan_does_not_belong_to_whoever_adopts_it(shared: Cluster, run: str, tmp_path: Path) -> None:
    save = f"exec cairn save {run} next {write(tmp_path / 'state', {'x': b'x'})}"
    orphan = f"(while [ -e /proc/$$ ]; do sleep 0.1; done; {save}) &"
    said = [script(shared, tmp_path, f"setsid --wait bash -c {shlex.quote(orphan)} | cat") for _ in range(2)]
    assert said[0].text == "1\n" and "second history" in said[1].err


@pytest.mark.parametrize("batch",
                         [{"PBS_JOBID": "101.server"}, {"LSB_JOBID": "101"},
                          {"SLURM_JOB_ID": "101", "SLURM_RESTART_COUNT": "1"}])
def test_where_starts_are_not_counted_a_token_is_the_job(shared: Cluster, run: str,
                                                         batch: dict[str, str]) -> None:
    def launch(job: str, step: int) -> set[int]:
        ranks = [under(shared, batch | {"PMI_RANK": str(rank), "PMI_SIZE": "2"}, "put", run, "next",
                       block(shared, f"part-{rank}",
                             job.encode()), "--step", step, "--job", job) for rank in (0, 1)]
        return {rank.finish(None).code for rank in ranks}

    assert launch("real", 100) == {0}
    assert launch("fresh", 100) == launch("fresh", 200) == {REFUSED}
    assert launch("real", 200) == {0}


def test_a_first_job_that_plots_does_not_undo_a_rewind(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = BatchJob(shared, run, tmp_path, 101)
    job.save(100, 200, 300)
    shared.run("rewind", run, "step:100")
    job.call("restore", run, "newest", tmp_path / "plot")
    assert "--from 4" in job.refused(400)
    assert steps(shared, run) == [100, 200, 300, 100]
    job.call("restore", run, "restart", job.folder, "--take-over")
    job.save(400)


@pytest.mark.parametrize("token", [("--job", "second"), ()])
def test_a_renamed_folder_hides_no_older_step(shared: Cluster, run: str, tmp_path: Path,
                                              token: tuple[str, ...]) -> None:
    for step in 100, 200:
        shared.run("save", run, step, write(tmp_path / "out", {"x": 10}), "--step", step, "--job", "first")
    shared.run("restore", run, 100, tmp_path / "part", *token)
    save = "save", run, 300, (tmp_path / "part").rename(tmp_path / "state"), "--step", 300, *token
    assert "--history branch" in shared.run(*save, code=REFUSED).err
    shared.run(*save, "--history", "branch")
    assert info(shared, run, 300)["parent"] == 100


def test_neither_a_put_nor_a_note_undoes_a_rewind(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100, 200, 300)
    job = BatchJob(shared, run, tmp_path, 102, tasks=0)
    job.restore()
    shared.run("rewind", run, "step:100")
    state = f"state={job.folder}/state"
    for version in 400, "next":
        job.call("put", run, version, state, "--base", "restart", code=REFUSED)
    assert "only adds keys" in job.call("put", run, "next", state, "--note", code=INVALID)
    job.call("put", run, "next", block(shared, "note", b"note"), "--note")
    job.refused(400)
    assert [shared.run("get", run, "restart", key).out for key in ("state", "note")] == [b"101 100", b"note"]


def test_a_note_stops_no_job(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = BatchJob(shared, run, tmp_path, 101)
    job.save(100, flags=("--time", 0.5, "--attr", "a=1"))
    note = "put", run, "next", block(shared, "plot", b"plot")
    assert "--note" in shared.run(*note, "--base", "restart", code=REFUSED).err
    shared.run(*note, "--note", "--step", 5, code=INVALID)
    shared.run(*note, "--note", "--attr", "b=2")
    noted = info(shared, run, 2)
    assert (noted["step"], noted["time"], noted["attributes"]["a"], noted["attributes"]["b"]) == (100, 0.5,
                                                                                                  "1", "2")
    job.save(200)
    assert [entry["parent"] for entry in shared.json("ls", run) if not entry["abandoned"]] == [None, 1, 2]


def test_notes_fence_no_token_but_the_next_job_does(shared: Cluster, run: str) -> None:
    def save(job: str, step: int, code: int = 0) -> str:
        return shared.run("put", run, "next", block(shared, "state", b"x"), "--step", step, "--job", job,
                          "--from", "restart", code=code).err

    def note(key: str, *flags: str) -> None:
        shared.run("put", run, "next", block(shared, key, b"plot"), "--note", *flags)

    shared.run("put", run, "next", block(shared, "state", b"x"), "--step", 1, "--job", "solver")
    note("a")
    note("b")
    save("solver", 2)
    note("c")
    save("next", 3)
    assert "for good" in save("solver", 4, REFUSED)
    note("d", "--job", "plots")
    save("plots", 5)
    assert "for good" in save("next", 6, REFUSED)
    note("e", "--take-over")
    assert "for good" in save("plots", 7, REFUSED)


@pytest.mark.parametrize("order", [(200, 100), (100, 200)])
@pytest.mark.parametrize("looks", [False, True])
def test_a_branch_does_not_follow_the_last_read(shared: Cluster, run: str, tmp_path: Path,
                                                order: tuple[int, int], looks: bool) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100, 200, 300)
    job = BatchJob(shared, run, tmp_path, 102)
    for step in order:
        job.call("restore", run, f"step:{step}", tmp_path / str(step), *["--look"] * (looks and step == 100))
    if not looks:
        assert "--from" in job.refused(250, "--history", "branch")
    job.save(250, flags=("--history", "branch", *("--from", "step:200") * (not looks)))
    assert [entry["abandoned"] for entry in shared.json("ls", run)] == [False, False, True, False]


def test_flags_that_contradict_each_other(shared: Cluster, run: str, tmp_path: Path) -> None:
    shared.run("save", run, 1, write(tmp_path, {"x": 10}))
    shared.run("save", run, 2, tmp_path, "--from", 1, "--history", "afresh", code=INVALID)
    assert "no earlier version 7" in shared.run("save", run, 2, tmp_path, "--from", 7, code=REFUSED).err
    shared.run("restore", run, 1, tmp_path, "--look", "--take-over", code=INVALID)


def test_a_batch_job_that_only_looks_keeps_rm_off(shared: Cluster, run: str, tmp_path: Path) -> None:
    shared.run("save", run, 1, write(tmp_path, {"x": 10}))
    under(shared, {"PBS_JOBID": "7.server"}, "restore", run, "restart", tmp_path, "--look").finish()
    assert "7.server" in shared.run("rm", run, "--all", "--yes", code=REFUSED).err


def test_the_labels_of_all_ranks_are_kept(shared: Cluster, run: str) -> None:
    labels = [("--attr", "both=0"), ("--attr", "both=1", "--attr", "seed=42", "--time", 2.5, "--step", 7)]
    for rank in [start_rank(shared, run, 1, rank, 2, *labels[rank]) for rank in (1, 0)]:
        rank.finish()
    saved = info(shared, run, 1)
    assert (saved["attributes"], saved["time"], saved["step"]) == ({"both": "0", "seed": "42"}, 2.5, 7)
    for rank in [start_rank(shared, run, 2, rank, 2, "--step", 8, "--attr",
                            f"{rank}={'x' * 3000}") for rank in (0, 1)]:
        assert "attributes have over" in rank.finish(ABORTED).err


def test_the_parts_of_a_heterogeneous_step_are_one_job(shared: Cluster, run: str, tmp_path: Path) -> None:
    """From Slurm 26.05 on, only srun's port tells them apart."""
    step = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2",
            "SLURM_JOB_START_TIME": "1800000000"}
    parts = [under(shared, step | {"SLURM_PROCID": part, "SLURM_SRUN_COMM_PORT": f"4000{part}"}, "put", run,
                   "next",
                   block(shared, part, b"part"), "--step", 1, "--json") for part in "01"]
    assert {json.loads(part.finish().out)["version"] for part in parts} == {1}
