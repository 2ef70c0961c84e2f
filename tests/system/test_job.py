"""`cairn job` on one host, and on several whose launchers are stand-ins."""

import json
import os
import signal
import stat
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from faults.cluster import Command, wait_for
from jobs import Jobs, in_slurm, jobs_in
from support import INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, MiB, Start, small_file_system

WAIT = "echo $CAIRN_CONFIG >ready; until [ -e go ]; do sleep 0.05; done"
# The archive takes its log's entries, but no pack.
HOLD_DRAIN = "mkdir -p archive/data; mv archive/data held; touch archive/data"


@pytest.fixture
def jobs(tmp_path: Path) -> Iterator[Jobs]:
    with jobs_in(tmp_path) as running:
        yield running


def saves(*versions: int, size: int = 1000) -> str:
    return "; ".join(f"head -c {size} /dev/urandom >v{one}; cairn put sim {one} k=v{one}" for one in versions)


def resume(version: int) -> str:
    return f"cairn get sim restart k | cmp - v{version}"


def free_drain(jobs: Jobs) -> None:
    (jobs.dir / "archive/data").unlink()
    (jobs.dir / "held").rename(jobs.dir / "archive/data")


def await_bulletin(jobs: Jobs, version: int) -> None:
    """A record has its run's name, and then its version."""
    wait_for("the bulletin", lambda: any(b"sim%c" % version in one.read_bytes()
                                         for one in jobs.dir.glob("archive/*/*.bulletin")))


def kill(jobs: Jobs, job: Command) -> None:
    job.kill()
    wait_for("the nodes to end", lambda: not jobs.processes())


def nodes_of(jobs: Jobs) -> list[dict[str, Any]]:
    return list(tomllib.loads((jobs.dir / "cluster.toml").read_text())["node"])


KEEP_CONFIG = "cp ${CAIRN_CONFIG%/*}/cluster.toml .; echo $CAIRN_HOST_COUNT $CAIRN_HOSTS"


def test_the_next_job_goes_on_with_rules_marks_and_history(jobs: Jobs) -> None:
    first = jobs.spawn("cairn", "job", "--archive", "archive", "--", "sh", "-c",
                       f"{saves(1, 2)}; cairn mark sim 1 pinned; exit 42").finish(42)
    assert first.err.count("\n") == 1 and "does not survive the loss of that host" in first.err
    jobs.check_clean()
    # A rule that comes in a later job covers the earlier ones' versions too.
    second = jobs.run(f"{resume(2)}; cairn retain sim --keep-last 2; {saves(3, 4)}; cairn mark sim 4 unfit")
    assert second.err == ""
    assert jobs.run(f"{resume(3)}; {saves(5, 6, 7)}").err == ""
    kept = jobs.versions()
    assert list(kept) == [1, 6, 7] and kept[1]["pinned"] and kept[7]["parent"] == 6
    assert len(list(jobs.dir.glob("archive/data/*/index-*"))) == 3
    assert "unfit" in jobs.cairn("log", "sim").text
    jobs.check_clean()


@pytest.mark.parametrize("scheduler", ["slurm", "pbs", "lsf", "flux", "mpirun"])
def test_each_scheduler_gives_hosts_and_a_time_limit(jobs: Jobs, scheduler: str) -> None:
    (jobs.dir / "nodefile").write_text("c08\nc08\nc09\nc09\nc10\nc10\nbig\n")
    settings: dict[str, dict[str, Any]] = {
        "slurm": in_slurm("c[08-10],big") | {"LEFT": "0:09"},
        "pbs": {"PBS_JOBID": "7.head", "PBS_NODEFILE": "nodefile",
                "LEFT": "  resources_used.walltime = 01:59:51\n  Resource_List.walltime = 02:00:00"},
        "lsf": {"LSB_JOBID": "7", "LSB_MCPU_HOSTS": "c08 2 c09 2 c10 2 big 1", "LEFT": "0:0 L"},
        "flux": {"FLUX_URI": "local:///none", "EVERYONE": "c08 c09 c10 big", "LEFT": "9"},
        "mpirun": {}}
    variables = settings[scheduler]
    flags = ["--hosts", "c[08-10]", "--hosts", "big", "--time-limit", "9s"] if scheduler == "mpirun" else []
    done = jobs.run(f"{KEEP_CONFIG}; {saves(1)}", *(flags[:4]),
                    **{name: value for name, value in variables.items() if name != "LEFT"})
    assert done.text == "4 c08,c09,c10,big\n" and done.err == ""
    assert [node["host"] for node in nodes_of(jobs)] == ["c08", "c09", "c10", "big"]
    late = jobs.run("exec sleep 600", *flags, code=128 + signal.SIGTERM, **variables)
    assert "the time limit is near" in late.err
    assert jobs.versions()[1]["state"] == "persisted"
    jobs.check_clean()


def test_the_marks_reach_the_clients_and_a_host_may_lack_one_of_the_interfaces(jobs: Jobs) -> None:
    done = jobs.run('grep dscp_ "$CAIRN_CONFIG"', "--dscp", "46,48", "--interface", "absent0,lo")
    assert done.text == "dscp_express = 46\ndscp_control = 48\n"
    for wrong in "46", "46,46", "0,1", "4,64", "4,5,6", "4,261", "a,b":
        assert "--dscp" in jobs.run("true", "--dscp", wrong, code=INVALID).err


def test_hosts_that_fail_or_do_not_answer_are_left_out(jobs: Jobs) -> None:
    done = jobs.run(f"{KEEP_CONFIG}; {saves(1)}", BROKEN="c2", SILENT="c5", **in_slurm("c[1-6]"))
    assert done.text == "4 c1,c3,c4,c6\n" and "no answer from hosts c2, c5" in done.err
    jobs.check_clean()
    none = jobs.run("true", code=UNAVAILABLE, BROKEN="c1 c2", **in_slurm("c[1-2]"))
    assert "srun: the launch has failed" in none.err
    assert jobs.run(resume(1)).err == ""


def test_a_launch_that_lacks_a_silent_host_is_repeated_without_it(jobs: Jobs) -> None:
    done = jobs.run(KEEP_CONFIG, SILENT="c1", **in_slurm("c[1-3]"))
    assert done.text == "2 c2,c3\n" and "no answer from host c1" in done.err and "only 2 hosts" in done.err
    assert [node["host"] for node in nodes_of(jobs)] == ["c2", "c2", "c3", "c3"]
    jobs.check_clean()


def test_the_flags_place_and_size_a_private_buffer(jobs: Jobs) -> None:
    job = jobs.start(f"{KEEP_CONFIG}; {WAIT}", "--buffer-hosts", 4, "--capacity", "400MiB",
                     "--folder", "nvme", **in_slurm("c[1-8]"))
    config = Path(jobs.await_file("ready", job).strip())
    nodes = nodes_of(jobs)
    assert [(node["host"], node["capacity"]) for node in nodes] == [(f"c{n}", "100MiB") for n in (1, 3, 5, 7)]
    for path in (config, config.parent, Path(nodes[0]["folder"]).parent):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0
    settings = tomllib.loads((jobs.dir / "cluster.toml").read_text())
    assert Path(nodes[0]["folder"]).parents[1] == jobs.dir / "nvme" and settings["tls"] == "on"
    assert not any(settings["secret"] in Path(f"/proc/{one}/cmdline").read_text() for one in jobs.processes())
    (jobs.dir / "go").touch()
    assert job.finish().text.startswith("8 c1,c2,") and not list(jobs.dir.glob("nvme/*"))


def test_bad_input_costs_the_next_job_nothing(jobs: Jobs) -> None:
    jobs.run(saves(1))
    (jobs.dir / "file").touch()
    for flag, text in {"--hosts=-oops": "is not a host's name", "--signal=KILL": "takes one of",
                       "--buffer-hosts=0": "at least 1", "--capacity=1000TB": "free",
                       "--capacity=1KiB": "at least", "--folder=file": "no host can run a node",
                       "--interface=none0": "no address"}.items():
        assert text in jobs.run("true", flag, code=INVALID).err
    assert "not in this job's" in jobs.run("true", "--hosts=c9", code=INVALID, **in_slurm("c1")).err
    assert "cannot run" in jobs.spawn("cairn", "job", "--archive=archive", "--", "./none").finish(INVALID).err
    assert "not an archive" in jobs.spawn("cairn", "du", "--archive", "disk").finish(REFUSED).err
    assert jobs.run(resume(1)).err == ""
    jobs.check_clean()


def test_a_killed_job_ends_its_nodes_and_its_loss_is_named(jobs: Jobs) -> None:
    job = jobs.start(f"cairn retain sim --keep-last 2; {saves(1)}; cairn persist sim 1; {HOLD_DRAIN}; "
                     f"{saves(2, 3)}; {WAIT}", **in_slurm("c[1-4]"))
    jobs.await_file("ready", job)
    await_bulletin(jobs, 3)
    kill(jobs, job)
    assert not list(jobs.disk.iterdir())
    free_drain(jobs)
    said = jobs.run("touch ran", code=REFUSED).err
    assert "Slurm job 7 of" in said and 'versions 2, 3 of run "sim"' in said and "--accept-loss" in said
    assert "cannot be ruled out" in said and not (jobs.dir / "ran").exists()
    assert "versions 2, 3" in jobs.run(f"{resume(1)}; {saves(4, 5)}", "--accept-loss").err
    assert list(jobs.versions()) == [4, 5]
    assert jobs.run(resume(5)).err == ""
    jobs.check_clean()


def test_only_dead_folders_are_deleted(jobs: Jobs) -> None:
    dead = jobs.start(WAIT, "--archive", "first")
    jobs.await_file("ready", dead)
    jobs.signal(signal.SIGSTOP)
    dead.kill()
    jobs.signal(signal.SIGKILL)
    wait_for("the nodes to end", lambda: not jobs.processes())
    [left] = jobs.disk.iterdir()
    (jobs.dir / "ready").unlink()
    (jobs.dir / "precious").mkdir()
    (jobs.dir / "precious/file").touch()
    (link := Path(f"{left}-link")).symlink_to(jobs.dir / "precious")
    live = jobs.start(f"{saves(1)}; {WAIT}; {resume(1)}", "--archive", "second")
    jobs.await_file("ready", live)
    [own] = set(jobs.disk.iterdir()) - {link}
    jobs.run("true")
    assert own != left and set(jobs.disk.iterdir()) == {own, link} and (link / "file").exists()
    (jobs.dir / "go").touch()
    live.finish()


def test_a_second_job_is_refused_by_name_or_waits(jobs: Jobs) -> None:
    first = jobs.start(f"{WAIT}; {saves(1)}", **in_slurm("c1"))
    jobs.await_file("ready", first)
    said = jobs.run("true", "--accept-loss", code=REFUSED).err
    assert "in use by Slurm job 7 of" in said and "--archive of its own" in said
    claims = len(list(jobs.dir.glob("archive/incarnations/*.verdict")))
    second = jobs.start(resume(1), "--wait", "5m")
    wait_for("its claim", lambda: len(list(jobs.dir.glob("archive/incarnations/*.verdict"))) > claims)
    (jobs.dir / "go").touch()
    first.finish()
    assert second.finish().err == ""


def test_a_chain_does_not_replace_a_suspended_job(jobs: Jobs) -> None:
    old = jobs.start(f"{HOLD_DRAIN}; {saves(1)}; {WAIT}; {saves(2)}")
    jobs.await_file("ready", old)
    paused = jobs.processes()
    jobs.signal(signal.SIGSTOP)
    said = jobs.run("touch ran", "--accept-loss", code=REFUSED).err
    assert "looks paused" in said and not (jobs.dir / "ran").exists()
    for process in paused:
        os.kill(process, signal.SIGCONT)
    free_drain(jobs)
    (jobs.dir / "go").touch()
    old.finish()
    assert jobs.run(resume(2)).err == "" and list(jobs.versions()) == [1, 2]


def test_a_paused_job_that_has_lost_its_archive_commits_nothing(jobs: Jobs) -> None:
    old = jobs.start(f"{saves(1)}; cairn persist sim 1; {WAIT}; "
                     "cairn put sim 2 k=v1 --timeout 3s || touch refused")
    jobs.await_file("ready", old)
    paused = jobs.processes()
    jobs.signal(signal.SIGSTOP)
    config = Path(jobs.await_file("ready", old).strip())
    saved = config.read_bytes()
    jobs.run(f"{resume(1)}; {saves(2)}", "--accept-loss", "--even-if-paused")
    config.parent.mkdir()
    config.write_bytes(saved)
    config.chmod(0o600)
    for process in paused:
        os.kill(process, signal.SIGCONT)
    (jobs.dir / "go").touch()
    assert "another job has taken its archive" in old.finish(UNAVAILABLE).err
    assert (jobs.dir / "refused").exists() and jobs.run(resume(2)).err == ""


def test_a_sites_archive_is_never_taken(jobs: Jobs, start: Start) -> None:
    site = start("--nodes", 4, "--capacity", "64MiB", "--archive", jobs.archive)
    site.down()
    assert "never takes over" in jobs.run("true", "--accept-loss", code=REFUSED).err
    assert "never takes over" in jobs.cairn("du", code=REFUSED).err
    site.up()
    jobs.spawn("cairn", "init", "new", "--hosts", "a,b,c,d", "--folder", "/none", "--capacity", "1GiB",
               "--archive", "unused").finish()
    assert "never takes over" in jobs.run("true", "--archive", "unused", code=REFUSED).err


def test_it_waits_for_the_archive_while_others_read_its_buffer(jobs: Jobs) -> None:
    job = jobs.start(f"{HOLD_DRAIN}; {saves(1)}; echo >ready")
    jobs.await_file("ready", job)
    assert jobs.cairn("get", "sim", "newest", "k").out == (jobs.dir / "v1").read_bytes()
    jobs.cairn("mark", "sim", 1, "pinned")
    job.process.terminate()
    assert jobs.versions()[1]["state"] == "committed" and job.running
    free_drain(jobs)
    job.finish()
    assert jobs.versions()[1]["state"] == "persisted" and jobs.versions()[1]["pinned"]


def test_when_the_scheduler_ends_all_the_nodes_persist_without_their_job(jobs: Jobs) -> None:
    job = jobs.start(f"{HOLD_DRAIN}; {saves(1, 2)}; {WAIT}", **in_slurm("c[1-4]"))
    jobs.await_file("ready", job)
    jobs.signal(signal.SIGTERM)
    job.kill()
    free_drain(jobs)
    wait_for("the nodes to end", lambda: not jobs.processes())
    assert jobs.run(resume(2)).err == "" and list(jobs.versions()) == [1, 2]
    jobs.check_clean()


def test_a_host_that_is_late_for_the_closing_leaves_too(jobs: Jobs) -> None:
    job = jobs.start(f"{saves(1)}; cairn persist sim 1; {WAIT}", **in_slurm("c[1-6]"))
    jobs.await_file("ready", job)
    late = jobs.processes("c6")
    jobs.signal(signal.SIGSTOP, "c6")
    jobs.signal(signal.SIGTERM)
    job.kill()
    wait_for("the other hosts to leave", lambda: set(jobs.processes()) <= set(late))
    jobs.signal(signal.SIGCONT)
    wait_for("the late host to leave", lambda: not jobs.processes())
    assert jobs.run(resume(1)).err == ""
    jobs.check_clean()


def test_a_second_interrupt_gives_up_and_names_the_loss(jobs: Jobs) -> None:
    job = jobs.start(f"{HOLD_DRAIN}; {saves(1)}; trap 'echo >told; exit' INT; {WAIT}")
    jobs.await_file("ready", job)
    job.process.send_signal(signal.SIGINT)
    jobs.await_file("told", job)
    job.process.send_signal(signal.SIGINT)
    assert 'version 1 of run "sim"' in job.finish(UNAVAILABLE).err
    jobs.check_clean()


def test_after_sigterm_the_restart_point_goes_first(jobs: Jobs, address: str) -> None:
    jobs.use_object_service(address, 4 * MiB)
    job = jobs.start(f"{WAIT}; {saves(1, 2, 3, 4, size=6 * MiB)}; cairn mark sim 4 unfit; "
                     "echo >saved; exec sleep 600")
    jobs.await_file("ready", job)
    jobs.set_archive("rate=200000")
    (jobs.dir / "go").touch()
    jobs.await_file("saved", job)
    job.process.terminate()
    jobs.set_archive(f"rate={8 * MiB}")
    job.finish(128 + signal.SIGTERM)
    when = {version: one["times"]["persisted"] for version, one in jobs.versions().items()}
    assert len(when) == 4 and when[3] < min(when[2], when[4])
    assert jobs.run(resume(3)).err == ""
    jobs.check_clean()


def test_the_command_is_warned_in_time_for_a_last_checkpoint(jobs: Jobs) -> None:
    done = jobs.run(f"trap '{saves(1)}; exit 3' USR1; {WAIT}", "--signal", "USR1", "--time-limit", "4m",
                    "--notice", "4m", code=3)
    assert "asked for its last checkpoint" in done.err and list(jobs.versions()) == [1]
    jobs.run("trap 'exit 3' USR1; sleep 3", "--signal", "USR1", "--time-limit", "1h")


@pytest.mark.parametrize("death", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "silent"])
def test_after_a_hosts_death_the_command_starts_again_from_the_buffer(jobs: Jobs, death: int) -> None:
    script = (f"if [ $CAIRN_RETRY = 0 ]; then {HOLD_DRAIN}; {saves(1, size=MiB)}; echo >ready; sleep 600; "
              f"fi; {resume(1)}; echo $CAIRN_HOST_COUNT $CAIRN_HOSTS; rm archive/data; exit 5")
    job = jobs.start(script, "--retries", 2, **in_slurm("c[1-5]"))
    jobs.await_file("ready", job)
    jobs.signal(death, "c2")
    assert job.finish(5).text == "4 c1,c3,c4,c5\n" and "no more answers from host c2" in job.err
    jobs.signal(signal.SIGCONT)
    wait_for("the nodes to end", lambda: not jobs.processes())
    assert jobs.run(resume(1)).err == ""


@pytest.mark.parametrize(("hosts", "victims"), [(4, "c1 c2"), (8, "c6 c7 c8")], ids=["catalog", "shards"])
def test_a_loss_beyond_the_parity_ends_the_job_and_is_named(jobs: Jobs, hosts: int, victims: str) -> None:
    job = jobs.start(f"{HOLD_DRAIN}; {saves(1, size=8 * MiB)}; {WAIT}", **in_slurm(f"c[1-{hosts}]"))
    jobs.await_file("ready", job)
    await_bulletin(jobs, 1)
    for host in victims.split():
        jobs.signal(signal.SIGKILL, host)
    # Two nodes of four can still drain it, for the moment until they miss their catalog.
    if hosts > 4:
        free_drain(jobs)
    (jobs.dir / "go").touch()
    assert "too many of its nodes are gone" in job.finish(UNAVAILABLE).err
    if hosts == 4:
        free_drain(jobs)
    assert 'version 1 of run "sim"' in jobs.run("true", "--accept-loss").err
    assert not jobs.versions()
    jobs.check_clean()


def test_orders_work_between_jobs(jobs: Jobs) -> None:
    jobs.run(f"{saves(1, 2, 3, 4, 5)}; cairn put other 1 k=v1")
    jobs.cairn("mark", "sim", 1, "pinned")
    jobs.cairn("mark", "sim", 9, "pinned", code=NOT_FOUND)
    orders = [jobs.spawn("cairn", *words, "--archive", jobs.archive, "--timeout", "3m")
              for words in (["prune", "sim", "--keep-last=3"], ["rm", "other", "--all", "--yes"])]
    assert [order.finish().err for order in orders] == ["", ""]
    assert list(jobs.versions()) == [1, 3, 4, 5] and len(list(jobs.dir.glob("archive/data/*/index-*"))) == 4
    jobs.cairn("rewind", "sim", 3)
    jobs.cairn("retain", "sim", "--keep-last", 9)
    assert [one["run"] for one in json.loads(jobs.cairn("du", "--json").out)["runs"]] == ["sim"]
    done = jobs.run(f"{resume(3)}; cairn retain sim")
    assert done.err == "" and "last 9" in done.text
    jobs.check_clean()


def test_a_full_archive_can_be_pruned_between_jobs(jobs: Jobs) -> None:
    with small_file_system(jobs.dir / "small") as inside:
        def run(script: str, code: int = 0) -> Command:
            return jobs.spawn(*inside, "env", "-C", jobs.dir, "bash", "-euc", script).finish(code)

        run(f"cairn job --archive small/a --timeout 3m -- sh -ec '{saves(1, 2, size=4 * MiB)}'")
        assert "No space left" in run("cat /dev/zero >small/other", 1).err
        # It spends the reserve only after its timeout.
        run("cairn rm sim 1 --yes --archive small/a --timeout 40s")
        run("head -c 3M /dev/zero >small/more; cairn get sim 2 k --archive small/a | cmp - v2")


def test_a_job_that_is_cut_off_from_its_archive_is_not_replaced(jobs: Jobs) -> None:
    script = """cairn put sim 1 --command 'k=echo one'; cairn persist sim 1
                mount -t tmpfs -o ro none archive; echo >cut
                until [ -e mended ]; do sleep 0.1; done
                umount archive; cairn put sim 2 --command 'k=echo two'"""
    first = jobs.spawn("unshare", "-rm", "cairn", "job", "--archive", jobs.archive, "--interface", "lo",
                       "--timeout", "3m", "--", "bash", "-euc", script)
    jobs.await_file("cut", first)
    assert "is in use by" in jobs.run("true", "--accept-loss", code=REFUSED).err
    (jobs.dir / "mended").touch()
    first.finish()
    assert list(jobs.versions()) == [1, 2]


@pytest.mark.parametrize(("hosts", "victims"), [(6, "c1"), (6, "c4"), (4, "c2"), (7, "c1 c5")])
def test_first_hosts_may_die_before_their_nodes_start(jobs: Jobs, hosts: int, victims: str) -> None:
    job = jobs.start(saves(1), AFTER="go", LATE="c3", **in_slurm(f"c[1-{hosts}]"))
    wait_for("its offer", lambda: len(list(jobs.disk.iterdir())) == hosts - 1)
    time.sleep(1)  # If it has not been heard by then, it is only left out.
    for victim in victims.split():
        jobs.signal(signal.SIGSTOP, victim)
    (jobs.dir / "go").touch()
    job.finish()
    jobs.signal(signal.SIGKILL)
    assert jobs.run(resume(1)).err == ""
