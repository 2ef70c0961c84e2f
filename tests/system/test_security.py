"""Credentials as users meet them, strangers on every port, and where secrets can be seen."""

import base64
import contextlib
import http.client
import json
import os
import random
import re
import resource
import socket
import ssl
import stat
import tempfile
import time
import tomllib
from pathlib import Path

import pytest
from faults.client import Client, Job
from faults.cluster import BIN, Cluster, wait_for
from support import (INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, KiB, MiB, Start, block, check, commit, content,
                     file_stats, put, succeed)
from trees import ACCESS_LIST, access_list


def issue(cluster: Cluster, name: str, *flags: object) -> tuple[str, Path]:
    """The flag that uses the new credential."""
    file = cluster.dir / f"{name}.toml"
    cluster.run("credential", "issue", name, "--output", file, *flags)
    return "--config", file


def processes(cluster: Cluster) -> list[Path]:
    groups = {int(file.read_text()) for file in cluster.dir.glob("*.pid")}
    found = []
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(int(entry.name)) in groups:
                found.append(entry)
    return found


def listening_ports(cluster: Cluster) -> list[int]:
    """Those of the cluster's own processes, which must all be on loopback."""
    owned = set()
    for process in processes(cluster):
        for descriptor in process.glob("fd/*"):
            with contextlib.suppress(FileNotFoundError):
                owned.add(os.readlink(descriptor))
    # While other programs open and close sockets, one reading may repeat or skip a row.
    rows = [line.split() for table in 3 * ("tcp", "tcp6")
            for line in Path("/proc/net", table).read_text().splitlines()[1:]]
    sockets = {row[9]: row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in owned}
    addresses = [address.split(":") for address in sockets.values()]
    assert {host for host, _ in addresses} == {"0100007F"}
    return sorted(int(port, 16) for _, port in addresses)


def status_for_stranger(port: int, encrypted: bool, method: str, path: str) -> int | None:
    """None if there was no answer in HTTP."""
    trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusting.check_hostname = False
    trusting.verify_mode = ssl.CERT_NONE
    connection = (http.client.HTTPSConnection("127.0.0.1", port, context=trusting, timeout=60) if encrypted
                  else http.client.HTTPConnection("127.0.0.1", port, timeout=60))
    every_key = base64.b64encode(b"\0").decode()
    body = json.dumps({"key": every_key, "range_end": every_key}) if method != "GET" else None
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request(method, path, body)
        return connection.getresponse().status
    return None


def test_a_writer_does_the_whole_job_in_its_own_runs_and_nothing_elsewhere(shared: Cluster, run: str) -> None:
    own, other = f"{run}/ada/a", f"{run}/bob"
    put(shared, other, 1, KiB)
    ada = issue(shared, "ada", "--access", "write", "--prefix", f"{run}/ada/", "--run", f"{run}/extra")
    assert stat.S_IMODE(ada[1].stat().st_mode) == 0o600
    put(shared, own, 1, 3 * MiB, *ada)
    put(shared, f"{run}/extra", 1, KiB, *ada)
    shared.run("put", own, 2, block(shared, "more", b"more"), "--base", 1, *ada)
    for words in (["persist", own, "2"], ["evict", own, "1"], ["verify", own, "2"],
                  ["mark", own, "2", "pinned"], ["prune", own, "--keep-last", "1"],
                  ["advise", own, "1MiB"], ["status"]):
        shared.run(*words, *ada)
    assert shared.run("get", own, 2, "data", *ada).out == content(own, 1, 3 * MiB)
    assert shared.run("ls", *ada).text.split() == [own, f"{run}/extra"]

    for words in (["put", other, "2"], ["put", f"{run}/extra2", "1"], ["get", other, "1", "data"],
                  ["ls", other], ["newest", f"{run}/absent"], ["recover", "--yes"], ["credential", "list"]):
        assert "ada" in shared.run(*words, *ada, code=REFUSED).err


def test_a_prefix_does_not_end_inside_a_name(shared: Cluster, run: str) -> None:
    writer = issue(shared, "prefixed", "--access", "write", "--prefix", f"{run}/ada", "--prefix", f"{run}/x-")
    for own in ("ada", "ada/run", "x-1"):
        put(shared, f"{run}/{own}", 1, KiB, *writer)
    for other in (f"{run}/adam/run", f"{run}/ada-lovelace/run", f"{run}/xy"):
        put(shared, other, 1, KiB)
        shared.run("get", other, 1, "data", *writer, code=REFUSED)
        shared.run("prune", other, "--keep-last", 1, *writer, code=REFUSED)
    assert shared.run("ls", *writer).text.split() == [f"{run}/ada", f"{run}/ada/run", f"{run}/x-1"]


def test_a_directory_archive_is_private_until_it_is_shared(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    archive.mkdir(0o755)
    umask = os.umask(0o022)
    try:
        cluster = start("--nodes", 4, "--archive", archive)
    finally:
        os.umask(umask)

    def modes() -> set[int]:
        return {path.stat().st_mode & 0o066 for path in archive.glob("data/**/*")}

    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    assert modes() == {0}
    lasting = [path for path in archive.iterdir() if not path.name.startswith(".Upload-")]
    assert {path.stat().st_mode & 0o077 for path in lasting} == {0}
    assert not any(about.st_mode & 0o077 for about in file_stats(archive.glob(".Upload-*")).values())
    for path in [*lasting, *archive.glob("data/**/*")]:
        path.chmod(path.stat().st_mode | 0o050)
    put(cluster, "r", 2, KiB)
    cluster.run("persist", "r", 2)
    assert modes() == {0o040}


def test_a_list_for_one_user_opens_no_archive_to_the_group(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, "--archive", archive := tmp_path / "archive")
    os.setxattr(archive / ".Uploads", ACCESS_LIST, access_list(named=5, group=0, owner=7))
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    assert {path.stat().st_mode & 0o077 for path in archive.glob("data/**/*")} == {0}


def test_a_reader_reads_until_its_credential_expires(shared: Cluster, run: str) -> None:
    put(shared, run, 1, KiB)
    reader = issue(shared, "reader", "--access", "read", "--run", run, "--expires", "1h")
    assert shared.run("get", run, 1, "data", *reader).out == content(run, 1, KiB)
    assert "may not write" in put(shared, run, 2, KiB, *reader, code=REFUSED).err

    brief = issue(shared, "brief", "--access", "read", "--run", run, "--expires", "1s")
    wait_for("it to expire", lambda: shared.run("newest", run, *brief, code=None).code != 0)
    assert "expired" in shared.run("newest", run, *brief, code=REFUSED).err
    states = {entry["name"]: entry["state"] for entry in shared.json("credential", "list")}
    assert (states["reader"], states["brief"]) == ("valid", "expired")


def test_what_an_administrator_issued_ends_with_it(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    admin, reader = ("--access", "administer"), ("--access", "read", "--all-runs")
    bob = issue(cluster, "bob", *admin)
    spare = issue(cluster, "spare", *admin, *bob)
    far = issue(cluster, "far", *reader, *spare)
    heir = issue(cluster, "heir", *admin, *bob)
    user = issue(cluster, "user", *reader, *heir)
    for holder in spare, far:
        cluster.run("status", *holder)
    told = cluster.run("credential", "revoke", "bob", *heir).err
    assert '"spare"' in told and '"far"' in told
    for holder in bob, spare, far:
        assert "revoked" in cluster.run("ls", *holder, code=REFUSED).err

    cluster.run("credential", "revoke", "heir", "--keep-issued")
    heir[1].unlink()
    issue(cluster, "heir", *admin)
    cluster.run("ls", *user)
    assert '"user"' in cluster.run("credential", "revoke", "heir").err  # Its earlier key issued that.
    assert "revoked" in cluster.run("ls", *user, code=REFUSED).err


def test_an_administrator_who_revokes_itself_does_not_wait(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    bob = issue(cluster, "bob", "--access", "administer")
    user = issue(cluster, "user", "--access", "read", "--all-runs", *bob)
    cluster.run("status", *user)
    cluster.run("credential", "revoke", "bob", *bob, "--timeout", "20s")
    # Status asks every node.
    assert '"reachable":true' not in cluster.run("status", "--json", *user, code=None).text
    assert "revoked" in cluster.run("ls", *user, code=REFUSED).err


def test_revoke_succeeds_only_when_no_node_honours_the_credential(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "256MiB")
    issue(cluster, "ada", "--access", "read", "--all-runs")
    silent = (cluster.coordinator() + 1) % 5
    with cluster.paused(silent):
        early = cluster.run("credential", "revoke", "ada", "--timeout", "8s", code=UNAVAILABLE)
        assert f"node {silent} has not heard" in early.err
        began = time.monotonic()
        cluster.run("credential", "revoke", "ada")
        assert time.monotonic() - began >= 30


def test_a_revocation_stops_open_handles_and_outlasts_a_restart(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB", "--tls", "always")
    admin = issue(cluster, "admin", "--access", "administer")
    kept = issue(cluster, "kept", "--access", "read", "--all-runs", *admin)
    ada = issue(cluster, "ada", "--access", "write", "--run", "r")
    put(cluster, "r", 1, 3 * MiB, *ada)
    with contextlib.closing(Job("r", "next", [Client(ada[1], timeout_s=60)])) as job:
        succeed(job.step("open", version=1) + job.step("begin", version=2))
        cluster.run("credential", "revoke", "ada", *admin)
        for call in job.step("read") + commit(job, 2):
            assert not call.ok and "revoked" in call.message, call

    cluster.down()
    cluster.up()
    assert "revoked" in cluster.run("newest", "r", *ada, code=REFUSED).err
    assert cluster.run("get", "r", "newest", "data", *kept).out == content("r", 1, 3 * MiB)
    cluster.run("credential", "revoke", "ada")
    cluster.run("credential", "revoke", "nobody", code=NOT_FOUND)

    plain = cluster.dir / "plain.toml"
    plain.write_text(kept[1].read_text().replace('tls = "always"', "tls = false"))
    assert "requires TLS" in cluster.run("newest", "r", "--config", plain, code=REFUSED).err
    authority = ssl.create_default_context(cadata=cluster.run("credential", "authority").text)
    host, port = tomllib.loads(plain.read_text())["nodes"][0].split(":")
    with authority.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as connection:
        assert connection.version() == "TLSv1.3"


@pytest.mark.parametrize("flags, words", [
    (["--access", "write"], "--all-runs"),
    (["--access", "write", "--prefix", ""], "--prefix"),
    (["--access", "own", "--run", "r"], "read, write or administer"),
    (["--access", "administer", "--run", "r"], "cannot be limited"),
    (["--run", "r"], "--access"),
])
def test_a_doubtful_credential_is_not_issued(shared: Cluster, tmp_path: Path, flags: list[str],
                                             words: str) -> None:
    file = tmp_path / "new.toml"
    assert words in shared.run("credential", "issue", "new", "--output", file, *flags, code=INVALID).err
    assert not file.exists()


def test_a_configuration_that_everyone_can_read_is_refused(shared: Cluster) -> None:
    for name in ("client.toml", "cluster.toml"):
        with tempfile.NamedTemporaryFile(dir="/tmp", suffix=".toml") as file:
            Path(file.name).write_text((shared.dir / name).read_text())
            shared.run("ls", "--config", file.name)
            os.chmod(file.name, 0o644)
            assert f"chmod 600 {file.name}" in shared.run("ls", "--config", file.name, code=REFUSED).err


def test_a_variable_allows_a_readable_secret_but_no_writable_one(shared: Cluster) -> None:
    with tempfile.NamedTemporaryFile(dir="/tmp", suffix=".toml") as file:
        Path(file.name).write_text((shared.dir / "client.toml").read_text())
        allowed = ["CAIRN_ALLOW_READABLE_SECRET=1", BIN / "cairn", "ls", "--config", file.name]
        os.chmod(file.name, 0o444)
        assert str(allowed[0]) in shared.run("ls", "--config", file.name, code=REFUSED).err
        shared.run(*allowed, program="/usr/bin/env")
        os.chmod(file.name, 0o602)
        assert "can change it" in shared.run(*allowed, program="/usr/bin/env", code=REFUSED).err


def test_changing_the_secret_ends_every_credential_and_keeps_the_data(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    put(cluster, "r", 1, MiB)
    ada = issue(cluster, "ada", "--access", "read", "--run", "r")
    cluster.down()
    file, leaked = cluster.dir / "cluster.toml", (cluster.dir / "client.toml").rename(cluster.dir / "leaked")
    file.write_text(file.read_text().replace(tomllib.loads(file.read_text())["secret"], "new" * 10))
    cluster.up()
    for old in (ada[1], leaked):
        cluster.run("newest", "r", "--config", old, code=REFUSED)
    admin = issue(cluster, "admin", "--access", "administer", "--config", file)
    assert cluster.run("get", "r", 1, "data", *admin).out == content("r", 1, MiB)
    assert [entry["state"] for entry in cluster.json("credential", "list", *admin)] == ["ended", "valid"]


def test_no_port_serves_a_stranger_and_no_secret_shows(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    put(cluster, "r", 1, MiB)
    cluster.run("persist", "r", 1)
    ports = listening_ports(cluster)
    assert len(ports) == 2 * 4 + 1, "each node's own and its page's, and the archive's"
    for port in ports:
        for request in ("GET /", "GET /metrics", "GET /status.json", "GET /health", "GET /debug/vars",
                        "POST /v3/kv/range", "POST /v3/kv/deleterange", "GET /members", "GET /cairn",
                        "PUT /cairn/new", "DELETE /cairn/log/0", "PUT /_control/fault?outage=1"):
            for encrypted in (False, True):
                status = status_for_stranger(port, encrypted, *request.split())
                assert status in (None, 400, 401, 403, 405), f"{request} on {port}"
        with socket.create_connection(("127.0.0.1", port)) as noise, contextlib.suppress(OSError):
            noise.sendall(random.Random(port).randbytes(MiB))

    assert not any(cluster.set_archive("latency_ms=0")["faults"].values())

    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, 8192)), hard))
    with contextlib.ExitStack() as silent:
        for port in ports * 100:
            silent.enter_context(socket.create_connection(("127.0.0.1", port)))
        archive = tomllib.loads((cluster.dir / "cluster.toml").read_text())["archive"]["endpoint"]
        for _ in range(4200):  # More than it may have threads.
            silent.enter_context(socket.create_connection(("127.0.0.1", int(archive.split(":")[-1]))))
        newcomer = cluster.spawn("stats", "--endpoint", archive, program="cairn-object-service")
        while newcomer.running:
            assert len(os.listdir(f"/proc/{cluster.group('archive')}/task")) < 3000
            time.sleep(0.05)
        newcomer.finish()
        put(cluster, "r", 2, MiB)
        cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 1)
    check(cluster, "r", 1, MiB)
    cluster.wait_healthy()

    ada = issue(cluster, "ada", "--access", "read", "--run", "r")
    broken = cluster.dir / "broken.toml"
    commands = [cluster.run("status"), cluster.run("status", "--json"), cluster.run("credential", "list"),
                cluster.up(), put(cluster, "r", 3, KiB, *ada, code=REFUSED)]
    for old, new in (('secret = "', "secret = "), ('secret = "', 'secret = "0'), ('secret = "', 'tls = "')):
        broken.write_text(re.sub(r"(?m)^tls.*", "", ada[1].read_text()).replace(old, new) +
                          ('secret = "s"' if "tls" in new else ""))
        commands.append(cluster.run("ls", "--config", broken, code=None))
        assert commands[-1].code in (INVALID, REFUSED)
    broken.unlink()
    seen = [command.text + command.err for command in commands]
    seen += [(process / "cmdline").read_text() for process in processes(cluster)]
    seen += [log.read_text(errors="replace") for log in cluster.dir.rglob("*.log")]
    configs = [tomllib.loads(file.read_text()) for file in
               (cluster.dir / "cluster.toml", cluster.dir / "client.toml", ada[1])]
    secrets = [config["secret"][-32:] for config in configs] + [configs[0]["archive"]["secret_key"]]
    assert len(set(secrets)) == 4
    assert not [text for text in seen for secret in secrets if secret in text]

    private = [cluster.dir, *cluster.dir.iterdir(), *cluster.dir.glob("node-*/catalog")]
    assert not [path for path in private if path.stat().st_mode & 0o077]
