"""Steps that the tests of status, logs, metrics and the page share."""

import json
import tomllib
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import pytest

from faults.cluster import BIN, Cluster
from support import node_statuses

release_only = pytest.mark.skipif(
    "CAIRN_SANITIZE:STRING=\n" not in (BIN.parent / "CMakeCache.txt").read_text(),
    reason="it tests another program's view, which a sanitizer does not change")
HOSTILE = '<img src=x onerror="document.title=1">&amp;\'"</script>{{7}}\\'


def secret_of(file: Path) -> str:
    return str(tomllib.loads(file.read_text())["secret"])


def owner_secret(cluster: Cluster) -> str:
    return secret_of(cluster.dir / "client.toml")


def pages(cluster: Cluster) -> list[str]:
    return [node["page"] for node in node_statuses(cluster)]


def get(url: str, secret: str | None = None) -> tuple[int, str]:
    headers = {} if secret is None else {"Authorization": f"Bearer {secret}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=60) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def events(cluster: Cluster, name: str, **fields: object) -> list[dict[str, Any]]:
    """From all nodes' logs, every whole line of which must be JSON."""
    lines = [line for log in cluster.dir.glob("logs/node-*.log") for line in log.read_text().split("\n")[:-1]]
    fields["event"] = name
    return [event for event in map(json.loads, lines) if fields.items() <= event.items()]


def issue(cluster: Cluster, name: str, *scope: str) -> str:
    """The secret of a new credential for reading."""
    file = cluster.dir / f"{name}.toml"
    cluster.run("credential", "issue", name, "--access", "read", *scope, "--output", file)
    return secret_of(file)
