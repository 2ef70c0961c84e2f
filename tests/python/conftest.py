"""Most tests use a run of their own on the cluster of $CAIRN_CONFIG."""

import secrets
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import cairn


@pytest.fixture
def store() -> Iterator[cairn.Store]:
    with cairn.connect() as connected:
        yield connected


@pytest.fixture
def run(store: cairn.Store) -> cairn.Run:
    return store.run(f"python-{secrets.token_hex(6)}")


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """The folder of a cluster that tests may fill and pause."""
    folder = tmp_path_factory.mktemp("small") / "cluster"
    try:
        subprocess.run(["cairn", "up", folder, "--nodes", "4", "--capacity", "128MiB"], check=True)
        yield folder
    finally:
        subprocess.run(["cairn", "down", folder], check=True)
