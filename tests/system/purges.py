"""Fixtures and steps for tests in which the archive loses packs."""

import shutil
from pathlib import Path
from typing import Any

import pytest
from faults.cluster import Cluster, remove_in_use
from support import MiB, Start, block, content, put

NODES = (0, 1, 2, 3)
FLAGS = ("--nodes", 4, "--capacity", "128MiB")
FIXED = content("fixed", 0, 2 * MiB)


@pytest.fixture
def cluster(start: Start) -> Cluster:
    """Its archive is the object service."""
    return start(*FLAGS)


@pytest.fixture(params=["directory", "s3"])
def either(request: pytest.FixtureRequest, start: Start, tmp_path: Path) -> Cluster:
    inside = tmp_path / "cluster-0/archive"
    return start(*FLAGS, *(("--archive", inside) if request.param == "directory" else ()))


def packs(cluster: Cluster, pattern: str = "*") -> list[Path]:
    return sorted((cluster.dir / "archive").glob(f"**/data/*/{pattern}"))


def delete(files: list[Path]) -> None:
    assert files
    for file in files:
        file.unlink()


def alone(cluster: Cluster) -> tuple[object, ...]:
    return "--archive", cluster.dir / "cluster.toml"


def check_alone(cluster: Cluster, version: int, size: int) -> None:
    same = cluster.run("get", "r", version, "data", *alone(cluster)).out == content("r", version, size)
    assert same


def newest_state_alone(cluster: Cluster) -> str:
    return str(cluster.json("ls", "r", *alone(cluster))[-1]["state"])


def put_persisted(cluster: Cluster, version: int, size: int = MiB) -> None:
    put(cluster, "r", version, size)
    cluster.run("persist", "r", version)


def push_out(cluster: Cluster) -> None:
    """Writes twice what the buffer holds."""
    for version in range(1, 21):
        put(cluster, "other", version, 8 * MiB)


def block_uploads(cluster: Cluster, of: list[Path] | None = None) -> Path:
    """Deletes the one version's packs, and puts a file in their folder's place, so that they stay away."""
    folder, = {pack.parent for pack in of or packs(cluster)}
    remove_in_use(folder)
    folder.touch()
    return folder


def wait_unhealthy(cluster: Cluster, version: int) -> dict[str, Any]:
    named = f'version {version} of run "r" is the run\'s restart point'
    return cluster.wait_status("the loss to show", lambda status: not status["healthy"] and any(
        named in problem for problem in status["problems"]))


class Folder:
    """Is saved three times, each on the last. One file never changes, so version 1's packs have it."""

    def __init__(self, cluster: Cluster, evict: bool):
        self.cluster = cluster
        self.path = cluster.dir / "folder"
        self.path.mkdir()
        (self.path / "fixed").write_bytes(FIXED)
        self.saves = 0
        self.save()
        self.first_packs = packs(cluster)
        self.save()
        self.save()
        for version in (1, 2, 3) if evict else ():
            cluster.run("evict", "r", version)

    def save(self) -> None:
        self.saves += 1
        (self.path / "changing").write_text(str(self.saves))
        self.cluster.run("save", "r", "next", self.path, "--base", "restart", "--job", "job")
        self.cluster.run("persist", "r", "newest")

    def check(self, *where: object) -> None:
        out = self.cluster.dir / "restored"
        shutil.rmtree(out, ignore_errors=True)
        self.cluster.run("restore", "r", "newest", out, *where)
        same = (out / "fixed").read_bytes() == FIXED
        assert same and (out / "changing").read_text() == str(self.saves)


def put_base(cluster: Cluster) -> list[Path]:
    """Its heirs replace `data`, and borrow `fixed`. Returns its packs."""
    cluster.run("put", "r", 1, block(cluster, "data", content("r", 1, 9 * MiB)),
                block(cluster, "fixed", FIXED))
    cluster.run("persist", "r", 1)
    return packs(cluster)
