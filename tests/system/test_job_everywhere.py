"""`cairn job --leader`: one command line on every host, with no launcher."""

import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from faults.cluster import Command, wait_for
from jobs import Jobs, jobs_in
from support import INVALID, REFUSED, UNAVAILABLE

SECRET = "the-same-on-every-host"
SAVE = ("head -c 100000 /dev/urandom >part$CAIRN_HOST_INDEX; cairn put sim 1 k$CAIRN_HOST_INDEX="
        "part$CAIRN_HOST_INDEX --rank $CAIRN_HOST_INDEX --ranks $CAIRN_HOST_COUNT --job first")
CHECK = "cairn get sim 1 k$CAIRN_HOST_INDEX | cmp - part$CAIRN_HOST_INDEX"
READY = "echo >ready$CAIRN_HOST_INDEX"


class Hosts:
    def __init__(self, jobs: Jobs, leader: str):
        self.jobs = jobs
        self.leader = leader

    def start_one(self, host: int, count: int, script: str, *flags: object, secret: str = SECRET) -> Command:
        return self.jobs.start(script, "--leader", self.leader, "--host-count", count, *flags,
                               SLURMD_NODENAME=f"c{host}", CAIRN_JOB_SECRET=secret)

    def start(self, count: int, script: str, *flags: object) -> list[Command]:
        """The first leads."""
        first = self.start_one(0, count, script, *flags)
        wait_for("the leader's own agent", lambda: any(self.jobs.disk.iterdir()) or not first.running)
        return [first, *(self.start_one(host, count, script, *flags) for host in range(1, count))]

    def await_ready(self, started: list[Command]) -> None:
        for host, command in enumerate(started):
            self.jobs.await_file(f"ready{host}", command)


@pytest.fixture
def hosts(tmp_path: Path, address: str) -> Iterator[Hosts]:
    with jobs_in(tmp_path) as jobs:
        yield Hosts(jobs, address)


def test_each_host_runs_its_own_command_and_all_exit_alike(hosts: Hosts) -> None:
    said = "echo $CAIRN_HOST_INDEX $CAIRN_HOSTS ${CAIRN_JOB_SECRET:-hidden}"
    started = [hosts.start_one(host, 5, f"{SAVE}; {said} {host}; exit {5 * (host == 3)}")
               for host in range(5)]
    assert [one.finish(5).text for one in started] == [f"{n} c0,c1,c2,c3,c4 hidden {n}\n" for n in range(5)]
    hosts.jobs.check_clean()
    assert [one.finish().err for one in hosts.start(5, CHECK)] == [""] * 5


def test_a_host_that_never_comes_is_left_out_and_a_stranger_is_refused(hosts: Hosts) -> None:
    script = f"{READY}; until [ -e go ]; do sleep 0.05; done; echo $CAIRN_HOSTS"
    started = [hosts.start_one(host, 3, script, "--timeout", "15s") for host in range(2)]
    hosts.await_ready(started)
    assert "CAIRN_JOB_SECRET" in hosts.start_one(2, 3, "echo ran", secret=SECRET[::-1]).finish(REFUSED).err
    assert "has the archive" in hosts.start_one(2, 3, "echo ran", "--archive", "other").finish(REFUSED).err
    late = hosts.start_one(2, 3, "echo ran", "--timeout", "3s").finish(UNAVAILABLE)
    assert not late.text
    (hosts.jobs.dir / "go").touch()
    assert [one.finish().text for one in started] == ["c0,c1\n"] * 2
    assert "only 2 of 3 hosts" in "".join(one.err for one in started)


def test_a_host_that_starts_again_before_the_rest_have_come_counts_once(hosts: Hosts) -> None:
    script = "echo $CAIRN_HOSTS"
    started = [hosts.start_one(0, 4, script)]
    wait_for("the leader's folders", lambda: len(list(hosts.jobs.disk.iterdir())) == 2)
    first_life = hosts.start_one(1, 4, script)
    wait_for("its folders", lambda: len(list(hosts.jobs.disk.iterdir())) == 4)
    time.sleep(1)  # It has most likely been heard by then.
    first_life.kill()
    started += [hosts.start_one(host, 4, script) for host in (1, 2, 3)]
    assert [one.finish().text for one in started] == ["c0,c1,c2,c3\n"] * 4


def test_after_a_hosts_death_all_others_start_again(hosts: Hosts) -> None:
    script = f"if [ $CAIRN_RETRY = 0 ]; then {SAVE}; {READY}; sleep 600; fi; {CHECK}; echo $CAIRN_HOSTS"
    started = hosts.start(5, script, "--retries", 1)
    hosts.await_ready(started)
    started.pop(2).kill()
    assert [one.finish().text for one in started] == ["c0,c1,c3,c4\n"] * 4


def test_the_others_persist_all_when_the_leader_is_killed(hosts: Hosts) -> None:
    started = hosts.start(5, f"{SAVE}; {READY}; sleep 600")
    hosts.await_ready(started)
    started.pop(0).kill()
    for one in started:
        one.finish(UNAVAILABLE)
    assert [one.finish().err for one in hosts.start(5, CHECK)] == [""] * 5


def test_a_signal_to_the_leader_reaches_every_command(hosts: Hosts) -> None:
    started = hosts.start(4, f"trap 'echo told; exit 0' USR1; {READY}; while :; do sleep 0.05; done")
    hosts.await_ready(started)
    started[0].process.send_signal(signal.SIGUSR1)
    assert [one.finish().text for one in started] == ["told\n"] * 4


def test_bad_flags_start_nothing(hosts: Hosts) -> None:
    assert "go together" in hosts.jobs.run("true", "--host-count", 2, code=INVALID).err
    assert "CAIRN_JOB_SECRET" in hosts.start_one(0, 1, "true", secret="short").finish(INVALID).err
    assert "--host-count" in hosts.start_one(0, 0, "true").finish(INVALID).err
    assert "--hosts" in hosts.start_one(0, 1, "true", "--hosts", "c0").finish(INVALID).err
    assert not Path(hosts.jobs.archive).exists()
