"""Three nodes die under a version, beside one that hangs, and its ranks all get a verdict.

It is aborted only if more of the dead share a group than its parity covers. What commits survives further
deaths. CAIRN_DEATH_SEEDS=20 tries more, on up to 64 nodes.
"""

import os
import random
import threading

import pytest
from faults.groups import draw_victims, most_in_a_group
from support import (KiB, MiB, Start, begin_and_put, commit, digests, drain_held, job_of, members, newest,
                     succeed)
from test_disks import restart_on_bad_disk

FIRST = int(os.environ.get("CAIRN_DEATH_FIRST", "0"))


@pytest.mark.parametrize("seed", range(FIRST, FIRST + int(os.environ.get("CAIRN_DEATH_SEEDS", "2"))))
def test_three_deaths_end_in_a_verdict(start: Start, seed: int) -> None:
    dice = random.Random(seed)
    nodes, parity = (18, 3 - seed) if seed < 2 else (dice.choice([24, 48, 64]), dice.choice([2, 2, 3]))
    cluster = start("--nodes", nodes, "--parity", parity, "--capacity", "4GiB", "--replace-after", "1h")
    cluster.wait_healthy()
    weak = dice.choice(sorted(set(range(nodes)) - set(members(cluster))))
    hang = restart_on_bad_disk(cluster, weak) / "hang"
    cluster.wait_healthy()
    while weak in (dead := draw_victims(cluster, dice, 3, coordinator=dice.random() < 0.5)):
        continue
    sharing = most_in_a_group(nodes, dead)
    print(f"{nodes} nodes with parity {parity}: {weak} hangs, and {dead} die, {sharing} in one group")
    with drain_held(cluster), job_of(cluster, "r", nodes // 3) as job:
        hang.touch()
        # The first segments are settled when they die, and the last ones may be.
        parts = begin_and_put(job, 1, 9 * MiB)
        deaths = threading.Timer(dice.uniform(0, 0.1), cluster.kill, dead)
        deaths.start()
        for part in succeed(job.step("put", version=1, sizes={"more": 600 * KiB})):
            parts.update(part)
        if dice.random() < 0.7:
            deaths.join()
        verdicts = commit(job, 1)
        deaths.join()
        hang.unlink()
        if not all(call.ok for call in verdicts):
            assert sharing > parity, verdicts
            assert all("more shards than its parity covers" in call.message for call in verdicts), verdicts
            parts = begin_and_put(job, 2, MiB)
            succeed(commit(job, 2))
        version = newest(cluster, "r")
        cluster.kill(*dice.sample(sorted(set(range(nodes)) - {*dead, *members(cluster)}), parity - 1))
        assert digests(cluster, "r", version) == parts
