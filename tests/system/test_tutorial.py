"""The commands of docs/start/tutorial.md print what that page shows."""

import re
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from conftest import clean_up
from faults.cluster import BIN, ROOT, Cluster, Command

STEP = re.compile(r"```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", re.DOTALL)


@pytest.fixture
def unstarted(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "tutorial/cluster")
    yield cluster
    assert not clean_up(cluster)


def words(output: str) -> list[str]:
    """Leaves out the columns of `ls` that vary: whether a version is buffered, and its two sizes."""
    return re.sub(r"(yes|no) +\d+ B +\d+ B", "", output).split()


def test_the_tutorial_prints_what_it_shows(unstarted: Cluster) -> None:
    folder = unstarted.dir.parent
    page = (ROOT / "docs/start/tutorial.md").read_text().replace("/var/tmp/cairn-tutorial", str(folder))
    env = {**unstarted.env, "PATH": f"{BIN}:{unstarted.env['PATH']}"}
    del env["CAIRN_RANKS"]  # A reader has not set it.
    steps = STEP.findall(page)
    assert len([shown for _, shown in steps if shown]) == page.count("```text") > 0
    # A node that ends by any other signal than this process's own fails the test.
    signals: dict[str, Callable[[], None]] = {
        'kill -9 "$(cat cluster/node-2.pid)"\n': lambda: unstarted.kill(2),
        "cairn down cluster\n": unstarted.down}

    for commands, shown in steps:
        if commands in signals:
            signals.pop(commands)()
            continue
        enter = f"cd {folder}\n" if folder.exists() else ""
        done = Command(["bash", "-c", enter + commands], env).finish()
        assert words(done.text) == words(shown), commands + done.err
    assert not signals
