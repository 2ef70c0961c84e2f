"""A node's HTTP port: who may read it, and what Prometheus makes of it."""

import json
import re
import shutil
import socket
import subprocess
import urllib.parse
from pathlib import Path
from typing import Any

from faults.cluster import ROOT, Cluster, wait_for
from monitoring import HOSTILE, get, issue, owner_secret, pages, release_only
from support import KiB, Start, in_own_network, put, start_rank

EXAMPLES = ROOT / "examples" / "prometheus"
PATHS = ("", "page.js", "status.json", "metrics", "absent")


def test_a_credential_shows_its_own_runs_and_nothing_shows_without_one(shared: Cluster) -> None:
    for run in ("mine/a", "hidden"):
        put(shared, run, 1, KiB)
    waiting = start_rank(shared, "hidden", 2, 0, 2)
    wait_for("an open version", lambda: len(shared.json("status", "hidden")["open"]))
    scoped = issue(shared, "scoped", "--prefix", "mine/")
    coordinator = shared.coordinator()
    page = pages(shared)[coordinator]

    for secret in (None, "", "wrong", scoped[:-1] + ("1" if scoped.endswith("0") else "0")):
        assert {get(page + path, secret)[0] for path in PATHS} == {401}
    assert [get(page + path, scoped)[0] for path in PATHS] == [200, 200, 200, 200, 404]
    for url in (page + "metrics", page + "status.json", pages(shared)[coordinator - 1] + "status.json"):
        wait_for("the owner's view", lambda: "hidden" in get(url, owner_secret(shared))[1])
        seen = wait_for("its own run", lambda: "mine/a" in (body := get(url, scoped)[1]) and body)
        assert "hidden" not in str(seen)
    assert "hidden" not in shared.run("status", "--recent", 9, "--config", shared.dir / "scoped.toml").text

    shared.run("credential", "revoke", "scoped")
    wait_for("the revocation", lambda: get(page + "status.json", scoped)[0] == 401)
    waiting.kill()


def test_another_host_is_asked_for_a_secret_only_over_tls(tmp_path: Path) -> None:
    assert in_own_network("from_afar.py", tmp_path / "cluster").split() == ["401", "403", "401"]


def test_a_node_serves_though_its_http_port_is_taken(start: Start) -> None:
    cluster = start("--nodes", 4)
    port = urllib.parse.urlsplit(pages(cluster)[1]).port
    cluster.kill(1)
    with socket.create_server(("127.0.0.1", port)):
        cluster.up()
        assert [bool(page) for page in pages(cluster)] == [True, False, True, True]
    assert "set this node's http_port" in (cluster.dir / "logs" / "node-1.log").read_text()


@release_only
def test_the_example_alerts_fire() -> None:
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)


@release_only
def test_prometheus_scrapes_with_the_example_configuration(
        start: Start, address: str, tmp_path: Path) -> None:
    cluster = start("--nodes", 4)
    for run in (HOSTILE, "line\nbreak", "not UTF-8 \udcff", "not UTF-8 \udcfe"):
        cluster.run("put", run, 7)
        cluster.run("quota", run, "--archive", 10**6)
    folder = shutil.copytree(EXAMPLES, tmp_path / "prometheus")
    secret = issue(cluster, "prometheus", "--all-runs")
    (folder / "cairn.secret").write_text(secret)
    (folder / "cairn-authority.pem").write_bytes(cluster.run("credential", "authority").out)
    targets = [urllib.parse.urlsplit(page).netloc for page in pages(cluster)]
    config = folder / "prometheus.yml"
    config.write_text(re.sub(r"targets: .*", f"targets: {targets}", config.read_text()).replace("15s", "1s"))

    text = get(pages(cluster)[cluster.coordinator()] + "metrics", secret)[1]
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    exported = set(re.findall(r"^# TYPE (\w+)", text, re.M))
    assert set(re.findall(r"\bcairn_\w+", (folder / "alerts.yml").read_text())) <= exported
    assert set(re.findall(r"`(cairn_\w+)", (ROOT / "docs/admin/metrics.md").read_text())) == exported

    cluster.start_process("prometheus", [
        "prometheus", f"--config.file={config}", f"--web.listen-address={address}",
        f"--storage.tsdb.path={folder / 'data'}"])

    def values(query: str) -> list[Any]:
        try:
            code, body = get(f"http://{address}/api/v1/query?query={urllib.parse.quote(query)}")
        except OSError:
            return []
        return [float(one["value"][1]) for one in json.loads(body)["data"]["result"]] if code == 200 else []

    wait_for("every node", lambda: values("up") == [1] * 4)
    wait_for("each run once", lambda: values("cairn_run_newest_persisted_version") == [7] * 4)
    assert values("cairn_prefix_archive_quota_bytes") == [10**6] * 4
    total = cluster.json("du")["prefixes"][0]["archive_bytes"]
    assert values("sum(cairn_run_archive_bytes)") == values("max(cairn_prefix_archive_bytes)") == [total]
    assert values("sum(cairn_stall_seconds_count)") == [4] and values("sum(cairn_coordinator)") == [1]
