"""A pytest plugin that, under `--dist loadgroup`, starts the longest work first.

A file's tests that share a fixture go to one worker, which so sets it up once. longest.txt has the
longer lines of a file that `--times` wrote."""

import os
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import pytest

USUAL_S = 2  # For the tests that longest.txt does not list.
times: dict[str, list[float]] = defaultdict(lambda: [0, 0])  # Seconds, and core-seconds.


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--times", type=Path, help="write each test's seconds and core-seconds to this file")


def group_of(item: pytest.Function) -> str | None:
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return item.path.stem if any(found[-1].scope == "module" for found in definitions) else None


@pytest.hookimpl(tryfirst=True)  # type: ignore[misc]
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if not config.getoption("loadgroup", False):
        return
    lines = Path(__file__).with_name("longest.txt").read_text().splitlines()
    known = {name: float(seconds) for seconds, _, name in (line.split(maxsplit=2) for line in lines)}
    work: dict[pytest.Function, str] = {}
    seconds: dict[str, float] = defaultdict(float)
    for item in items:
        if group := group_of(item):
            item.add_marker(pytest.mark.xdist_group(group))
        work[item] = group or item.nodeid
        seconds[work[item]] += known.get(f"{item.path.name}::{item.name}", USUAL_S)
    items.sort(key=lambda item: (-seconds[work[item]], work[item]))


@pytest.fixture(autouse=True)
def count_cpu(request: pytest.FixtureRequest) -> Iterator[None]:
    """A process counts once it is reaped, so a shared cluster falls to some later test."""
    before = sum(os.times()[:4])
    yield
    request.node.user_properties.append(("cpu", sum(os.times()[:4]) - before))


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    entry = times[f"{Path(report.fspath).name}::{report.head_line}"]
    entry[0] += report.duration
    entry[1] += sum(value for _, value in report.user_properties if isinstance(value, float))


def pytest_terminal_summary(config: pytest.Config) -> None:
    if (file := config.getoption("times")) and not hasattr(config, "workerinput"):
        rows = sorted(times.items(), key=lambda item: item[1], reverse=True)
        file.write_text("".join(f"{seconds:.1f} {cpu:.1f} {name}\n" for name, (seconds, cpu) in rows))
