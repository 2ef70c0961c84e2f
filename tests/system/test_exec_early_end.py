"""Generated programs whose checkpoints have several parts, with barriers between and computing after.

The last part is a right --end. Any other stops the job, and leaves no half as the restart point.
CAIRN_END_SEEDS=200 tries more of them.
"""

import os
import random
import re
import sys
from dataclasses import dataclass

import pytest

from exec_support import PROGRAMS, Site, complaints, needs_no_stall, preloadable

pytestmark = preloadable

STEPS = [100, 200, 300]
PARTS = {"digits": ["0", "1", "2"], "letters": ["u", "v", "w"], "words": ["cells", "dust", "header"]}


@dataclass
class Program:
    ranks: int
    words: list[str]
    checkpoints: list[set[str]]
    last_part: str
    early_flags: list[str]


def draw(seed: int) -> Program:
    dice = random.Random(seed)
    ranks, parts = dice.choice([1, 2]), dice.choice(list(PARTS.values()))[:dice.choice([2, 3])]
    writers, renames = dice.choice(["all", "first"]), dice.random() < 0.4
    computes = dice.choice(["sleep", "iterate"])
    form = dice.choice(["chk.{step}.{rank}.{part}", "chk.{rank}.{part}"])
    early = ["--end", dice.choice([f"chk.*.{dice.choice(parts[:-1])}", "rename" if renames else "chk*"])]
    barriers = 1
    # That flag says that each sign ends a checkpoint, but not that a part may have none.
    if early[1].startswith("chk.*."):
        early += ["--writers", "any"] * (dice.random() < 0.3)
        barriers = dice.choice([1, 1, 4])
    words, checkpoints = [], []
    for step in STEPS:
        names = [form.format(step=step, rank="{rank}", part=part) for part in parts]
        for name in names:
            words += [f"{writers}:{name}{'~' * renames}", *["barrier"] * barriers]
        words += [computes] * (step != STEPS[-1])
        writing = range(ranks if writers == "all" else 1)
        checkpoints.append({name.format(rank=rank) for name in names for rank in writing})
    return Program(ranks, words, checkpoints, f"chk.*.{parts[-1]}", early)


def run_under(site: Site, program: Program, *flags: str) -> str:
    return site.exec(program.ranks, ["--match", "chk*", *flags], sys.executable, PROGRAMS / "calls.py",
                     "follows_steps", *program.words, succeeds=None)


SEEDS = range(int(os.environ.get("CAIRN_END_SEEDS", "10")))


@pytest.mark.parametrize("seed", SEEDS)
@needs_no_stall
def test_an_early_end_stops_the_job(site: Site, seed: int) -> None:
    program = draw(seed)
    output = run_under(site, program, *program.early_flags)
    assert site.code == 4 and "last step with --end" in output, (program, output)
    held = [set(site.files(version)) for version in site.fit()]
    # A restart has the files of older versions too.
    first, second, _ = program.checkpoints
    assert not held or (len(held) % 2 == 0 and set().union(*held) == first | second), (program, output)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_the_last_part_saves_whole_checkpoints(site: Site, seed: int) -> None:
    program = draw(seed)
    output = run_under(site, program, "--end", program.last_part)
    assert (site.code, complaints(output)) == (0, []), (program, output)
    assert [set(site.files(version)) for version in site.fit()] == program.checkpoints


@needs_no_stall
def test_a_rest_of_a_new_kind_needs_no_pause_to_show(site: Site) -> None:
    words = "all:chk.1.head barrier barrier barrier all:chk.1.cells barrier all:chk.2.head barrier".split()
    output = run_under(site, Program(1, words, [], "", []), "--end", "chk.*.head")
    assert '"chk.1.cells" comes' in output and site.fit() == [], output


@pytest.mark.parametrize("steps", ["1 2 sleep 3 sleep 4", "1 2 sleep 3 4 5", "1 sleep 2 3 sleep 4 5"])
def test_whole_checkpoints_may_follow_each_other_at_once(site: Site, steps: str) -> None:
    words = re.sub(r"\d", r"all:chk.\g<0> barrier", steps).split()
    output = run_under(site, Program(1, words, [], "", []), "--end", "chk*")
    assert site.code == 0 and len(site.fit()) == words.count("barrier"), output


@needs_no_stall
def test_nothing_can_tell_parts_of_one_kind_from_checkpoints_that_grow(site: Site) -> None:
    """Each version is then what a kill at its commit would have left, and the job's end shows the rest."""
    names = ["chk.1.0", "chk.1.1", "chk.2.0", "chk.2.1"]
    words = [word for name in names for word in (f"all:{name}", *["barrier"] * 3)]
    output = run_under(site, Program(1, words, [], "", []), "--end", "chk.*.0")
    held = [set(site.files(version)) for version in site.fit()]
    assert held == [{"chk.1.0"}, {"chk.1.1", "chk.2.0"}], output
    assert site.code == 4 and 'in "chk.1.0"' in output and "chk.2.1" in output, output


@pytest.mark.parametrize("seed", SEEDS[::2])
@needs_no_stall
def test_a_prune_leaves_a_whole_checkpoint_of_a_program_that_is_called_self_contained(site: Site,
                                                                                      seed: int) -> None:
    """No early --end of these shows in time, as their parts are of one kind."""
    dice = random.Random(seed)
    parts, shape = dice.choice([2, 3]), ["one sign", "bursts", "no pause"][seed // 2 % 3]
    checkpoints = [[f"chk.{step}.{part}" for part in range(parts)] for step in range(dice.choice([3, 4]))]
    barriers, end = (3, f"chk.*.{dice.randrange(parts - 1)}") if shape == "one sign" else (1, "chk*")
    words: list[str] = []
    for names in checkpoints:
        words += [word for name in names for word in (f"first:{name}", *["barrier"] * barriers)]
        words += ["sleep"] * (shape == "bursts")
    run_under(site, Program(dice.choice([1, 2]), words, [], "", []), "--end", end, "--self-contained")
    for version in site.saved():
        site.cluster.run("persist", site.run, version)
    site.cluster.run("prune", site.run, "--keep-last", 1)
    kept = {name for version in site.fit() for name in site.files(version)}
    assert any(kept.issuperset(names) for names in checkpoints), (words, end, kept)


@pytest.mark.parametrize(("barriers", "flags"), [(3, []), (1, ["--writers", "any"])])
def test_a_prune_spares_nothing_for_checkpoints_that_repeat_the_first(site: Site, barriers: int,
                                                                      flags: list[str]) -> None:
    """Nothing can tell these from the parts of one checkpoint, each with a sign."""
    words = [word for step in range(3) for word in (f"all:chk.{step}", *["barrier"] * barriers)]
    run_under(site, Program(1, words, [], "", []), "--end", "chk*", "--self-contained", *flags)
    site.cluster.run("persist", site.run, 3)
    site.cluster.run("prune", site.run, "--keep-last", 1)
    assert (site.code, site.saved()) == (0, [3])
