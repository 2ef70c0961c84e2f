"""Bad input gets a quick error that names the cause, and loses nothing."""

import contextlib
import random
import socket
import tomllib
from pathlib import Path

import pytest
from faults.cluster import Cluster
from support import INVALID, NOT_FOUND, REFUSED, MiB, block, check, content, put


@pytest.mark.parametrize("args, named", [
    (["put", "r", "-1"], "-1"),
    (["put", "r", str(2**64)], str(2**64)),
    (["put", "r", "1x"], "1x"),
    (["put", "", "1"], "run"),
    (["put", "r" * 256, "1"], "255"),
    (["put", "r", "1", "no-file"], "no-file"),
    (["put", "r", "1", "key=missing-file"], "missing-file"),
    (["put", "r", "1", "k" * 9000 + "=/dev/null"], "key"),
    (["put", "r", "1", "--rank", "2", "--ranks", "2", "--job", "j"], "rank"),
    (["put", "r", "1", "--rank", "0", "--ranks", "0", "--job", "j"], "rank"),
    (["put", "r", "1", "--rank", "0", "--ranks", "2000000", "--job", "j"], "rank"),
    (["put", "r", "1", "--rank", "0", "--ranks", "2"], "job"),
    (["put", "r", "1", "--job", "j" * 256], "255"),
    (["put", "r", "1", "--deadline", "soon"], "soon"),
    (["put", "r", "1", "--when-full", "drop"], "drop"),
    (["get", "r", "1", "key", "--offset", "-4"], "offset"),
    (["newest", "r", "--config", "missing.toml"], "missing.toml"),
    (["up", "cluster", "--archive=~/archive"], "~ in --archive"),
    (["up", "cluster", "--archive=$SCRATCH/archive"], "$ is not expanded"),
    (["prune", "r", "--keep-within", "1M"], "30d for a month"),
    (["retain", "r", "--keep-within", "30"], "30d for a month"),
    (["up", "~/cluster"], "~ in DIR"),
    (["newest", "r", "--config=~user/client.toml"], "~ in --config"),
    (["frobnicate"], "frobnicate"),
], ids=lambda value: " ".join(value)[-30:] if isinstance(value, list) else "")
def test_bad_arguments(tmp_path: Path, args: list[str], named: str) -> None:
    """No node runs, so the answer cannot have waited for one."""
    nowhere = Cluster(tmp_path)
    with contextlib.ExitStack() as sockets:
        unused = [sockets.enter_context(socket.socket()) for _ in range(4)]
        for each in unused:
            each.bind(("127.0.0.1", 0))
        nodes = [f"127.0.0.1:{each.getsockname()[1]}" for each in unused]
        (tmp_path / "client.toml").write_text(
            f'cluster = "c"\nsecret = "0123456789abcdef"\nnodes = {nodes}\n')
        assert named in nowhere.run(*args, code=INVALID).err


@pytest.mark.parametrize("flag, value", [("--nodes", "3"), ("--capacity", "lots"), ("--capacity", "1KiB"),
                                         ("--archive-rate", "-1")])
def test_bad_cluster_settings(tmp_path: Path, flag: str, value: str) -> None:
    with contextlib.closing(Cluster(tmp_path / "cluster")) as cluster:
        assert flag.strip("-") in cluster.up(flag, value, code=INVALID).err


def test_a_bad_configuration_is_named_with_its_line(shared: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "bad.toml"
    file.write_text("\nsecert = 1\n" + (shared.dir / "client.toml").read_text())
    message = shared.run("ls", "--config", file, code=INVALID).err
    assert "bad.toml" in message and "line 2" in message and "secert" in message


def test_ranges_end_at_the_end_of_the_block(shared: Cluster, run: str) -> None:
    put(shared, run, 1, MiB)
    for offset, length in [(0, 0), (MiB, 0), (MiB - 1, 1), (262_143, 2), (1, MiB - 1)]:
        got = shared.run("get", run, 1, "data", "--offset", offset, "--length", length).out
        assert got == content(run, 1, MiB)[offset:offset + length]
    for offset, length in [(MiB, 1), (MiB + 1, 0), (0, MiB + 1), (2**64 - 1, 2), (2, 2**64 - 1)]:
        assert not shared.run("get", run, 1, "data", "--offset", offset, "--length", length, code=INVALID).out


def test_names_are_only_text(shared: Cluster, run: str) -> None:
    names = [f"{run}{tail}" for tail in ("", "/1", "/../x", " é{}%s\"'\\$HOME")]
    for version, name in enumerate(names, 1):
        shared.run("put", name, version, block(shared, name, name.encode()), "--job", name)
        shared.run("persist", name, version)
        shared.run("evict", name, version)
    for version, name in enumerate(names, 1):
        assert [entry["version"] for entry in shared.json("ls", name)] == [version]
        assert [entry["key"] for entry in shared.json("ls", name, version)] == [name]
        assert shared.run("get", name, version, name).text == name


def test_a_wrong_secret_is_refused(shared: Cluster, run: str, tmp_path: Path) -> None:
    text = (shared.dir / "client.toml").read_text()
    (tmp_path / "wrong.toml").write_text(text.replace(tomllib.loads(text)["secret"], "0123456789abcdef" * 2))
    assert "secret" in put(shared, run, 1, 100, "--config", tmp_path / "wrong.toml", code=REFUSED).err
    shared.run("newest", run, code=NOT_FOUND)


def test_malformed_and_oversized_messages_harm_no_node(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    junk = [b"", b"\xff" * MiB, bytes(MiB), b"GET / HTTP/1.1\r\n\r\n", random.Random(1).randbytes(20 * MiB)]
    with contextlib.ExitStack() as connections:
        for address in tomllib.loads((cluster.dir / "client.toml").read_text())["nodes"]:
            host, port = address.rsplit(":", 1)
            for message in junk:
                connection = connections.enter_context(socket.create_connection((host, int(port)), 60))
                with contextlib.suppress(ConnectionError):
                    connection.sendall(message)
        put(cluster, "r", 2, MiB)
    check(cluster, "r", 1, MiB)
    cluster.wait_healthy()
