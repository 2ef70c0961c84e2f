"""Fixtures that give a test clusters of its own. Programs come from $CAIRN_BUILD/bin."""

import contextlib
import os
import re
import shlex
import shutil
import signal
import socket
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))

os.environ["CAIRN_RANKS"] = "1"  # The lone commands of these tests have whole versions.
state_home = tempfile.TemporaryDirectory(prefix="cairn-state-")
os.environ["XDG_STATE_HOME"] = state_home.name

pytest.register_assert_rewrite("purges", "support")

import deaths  # noqa: E402
import exec_support  # noqa: E402
import places  # noqa: E402
import queue_order  # noqa: E402
from faults.cluster import Cluster  # noqa: E402


def pytest_addoption(pluginmanager: pytest.PytestPluginManager) -> None:
    pluginmanager.register(queue_order)
    pluginmanager.register(deaths)
    pluginmanager.register(places)
    pluginmanager.register(exec_support)


def scan_in_use(folder: Path) -> contextlib.AbstractContextManager[Iterable[os.DirEntry[str]]]:
    """Up to Python 3.11, `Path.glob` fails if a node removes a folder that it has just listed."""
    try:
        return os.scandir(folder)
    except FileNotFoundError:
        return contextlib.nullcontext(())


def pytest_configure(config: pytest.Config) -> None:
    setattr(Path, "_scandir", scan_in_use)
    config.addinivalue_line("markers", "usual_waits: the nodes' recoveries wait as long as a user's do")
    # Programs would inherit a signal that `nohup` or a shell's `&` has ignored, but inherit no handler.
    for number in signal.SIGHUP, signal.SIGINT, signal.SIGQUIT:
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, lambda *_: None)


def pytest_xdist_setupnodes(specs: list[Any]) -> None:
    for spec in specs:
        spec.python = shlex.join([str(Path(__file__).with_name("isolated.sh")), sys.executable, "-B"])


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    """Tells of a failure at once, as the summary may be many minutes away."""
    if report.failed:
        cause = re.findall(r"(?m)^[>E] .*", report.longreprtext)[:6]
        print(f"\nJust failed: {report.nodeid}", *cause, sep="\n", flush=True)


def pytest_exception_interact(node: pytest.Item) -> None:
    """A report shows only the end of each log, and later runs of pytest delete this one's folders."""
    if kept := os.environ.get("CAIRN_FAILED_LOGS"):
        for logs in (cluster.dir / "logs" for cluster in Cluster.open if (cluster.dir / "logs").is_dir()):
            target = Path(kept, re.sub(r"\W", "-", node.name)[:200], logs.parent.name)
            shutil.copytree(logs, target, dirs_exist_ok=True)


def clean_up(cluster: Cluster) -> list[str]:
    """Stops the cluster and deletes its data, but not its logs. Returns the crashes in those."""
    cluster.close()
    for log in sorted(cluster.dir.glob("logs/*")):  # pytest shows this only if the test failed.
        print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-15:], sep="\n")
    for entry in cluster.dir.glob("*/"):
        if entry.name != "logs":
            shutil.rmtree(entry, ignore_errors=True)
    return cluster.crashes()


@pytest.fixture(autouse=True)
def short_waits(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """A recovery waits for an old catalog to object. Tests in which one may are marked `usual_waits`."""
    if not request.node.get_closest_marker("usual_waits"):
        monkeypatch.setenv("CAIRN_VETO_WAIT", "500ms")
        monkeypatch.setenv("CAIRN_CATALOG_WAIT", "8s")


@pytest.fixture
def start(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """start(*flags) runs `cairn up` with those flags in a new folder."""
    clusters: list[Cluster] = []

    def start_one(*flags: object) -> Cluster:
        clusters.append(Cluster(tmp_path / f"cluster-{len(clusters)}"))
        clusters[-1].up(*flags)
        return clusters[-1]

    yield start_one
    crashes = [crash for cluster in clusters for crash in clean_up(cluster)]
    for file in tmp_path.iterdir():
        if file.is_file():
            file.unlink()
    assert not crashes, "\n".join(crashes)


@pytest.fixture
def cluster(start: Callable[..., Cluster]) -> Cluster:
    """Six nodes with room to spare, which the test may break."""
    return start("--nodes", 6, "--capacity", "768MiB")


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """One cluster for those of a file's tests that break nothing and use a run of their own."""
    cluster = Cluster(tmp_path_factory.mktemp("shared") / "cluster")
    try:
        cluster.up("--nodes", 5, "--capacity", "1GiB")
        yield cluster
    finally:
        crashes = clean_up(cluster)
    assert not crashes, "\n".join(crashes)


@pytest.fixture
def run(request: pytest.FixtureRequest) -> str:
    """A run's name that no other test uses."""
    return re.sub(r"\W", "-", request.node.name)


@pytest.fixture
def address() -> Iterator[str]:
    """For a server that the test starts. Until the test ends, no other is given its port."""
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield f"127.0.0.1:{held.getsockname()[1]}"
