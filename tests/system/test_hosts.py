"""Hosts with slow name servers, few threads, a full quota, or a log that nobody reads."""

import contextlib
import fcntl
import os
import re
import select
import socket
import subprocess
from pathlib import Path

from faults.cluster import BIN, Cluster, Command, wait_for
from support import UNAVAILABLE, KiB, Start, block, check, content, put


def preload(library: str) -> list[str]:
    return [f"LD_PRELOAD={BIN.parent}/lib/lib{library}.so", "ASAN_OPTIONS=verify_asan_link_order=0"]


def under(cluster: Cluster, settings: list[str], *args: object, code: int | None = 0) -> Command:
    return cluster.run(*settings, BIN / "cairn", *args, program="/usr/bin/env", code=code)


def named(cluster: Cluster, folder: Path, first: str, others: str) -> tuple[str, Path]:
    """The flag for a client's file that gives the nodes these host names."""
    file = folder / "named.toml"
    file.touch(0o600)
    text = (cluster.dir / "client.toml").read_text()
    file.write_text(text.replace("127.0.0.1", first, 1).replace("127.0.0.1", others))
    return "--config", file


def test_lookups_that_outlast_a_connections_patience_cost_only_time(shared: Cluster, run: str,
                                                                    tmp_path: Path) -> None:
    put(shared, run, 1, 300 * KiB)
    config = named(shared, tmp_path, "5.slow", "5.slow")
    got = under(shared, preload("slow_names"), "get", run, 1, "data", *config, "--timeout", "120s")
    assert got.out == content(run, 1, 300 * KiB)


def test_a_name_that_is_never_answered_holds_up_neither_the_others_nor_the_exit(shared: Cluster, run: str,
                                                                                tmp_path: Path) -> None:
    config = named(shared, tmp_path, "9999.slow", "0.slow")
    data = block(shared, "data", content(run, 1, 300 * KiB))
    under(shared, preload("slow_names"), "put", run, 1, data, *config)
    check(shared, run, 1, 300 * KiB)
    config = named(shared, tmp_path, "9999.slow", "9999.slow")
    under(shared, preload("slow_names"), "newest", run, *config, "--timeout", "1s", code=UNAVAILABLE)


def test_a_new_client_finds_the_cluster_among_many_silent_hosts(shared: Cluster, run: str,
                                                                tmp_path: Path) -> None:
    put(shared, run, 1, KiB)
    flag, file = named(shared, tmp_path, "127.0.0.1", "127.0.0.1")
    with contextlib.ExitStack() as stack:
        silent = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(100)]
        more = "".join(f', "127.0.0.1:{host.getsockname()[1]}"' for host in silent)
        file.write_text(re.sub(r'(?ms)^(nodes = \[.*?"),?\s*\]', rf"\1{more}]", file.read_text()))
        for client in [shared.spawn("newest", run, flag, file, "--timeout", "30s") for _ in range(8)]:
            client.finish()


def test_a_client_at_its_limit_of_threads_names_that(shared: Cluster, tmp_path: Path) -> None:
    config = named(shared, tmp_path, "localhost", "localhost")
    for most in 0, 1:
        ended = under(shared, [*preload("host_limits"), f"MOST_THREADS={most}"], "newest", "r", *config,
                      "--timeout", "5s", code=None)
        assert ended.code in (1, UNAVAILABLE) and "ulimit -u" in ended.err, ended.err


def test_output_that_fails_only_at_the_close_fails_the_command(shared: Cluster, run: str,
                                                               tmp_path: Path) -> None:
    put(shared, run, 1, KiB)
    with (tmp_path / "over.quota").open("w") as file:
        ended = subprocess.run(["env", *preload("host_limits"), BIN / "cairn", "get", run, "1", "data"],
                               env=shared.env, stdout=file, stderr=subprocess.PIPE, text=True)
    assert ended.returncode == 1 and "quota" in ended.stderr


def test_nodes_serve_while_nobody_reads_their_logs(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    cluster.kill(*range(4))
    logs, shared_pipe = os.pipe()
    os.write(shared_pipe, b"\n" * fcntl.fcntl(shared_pipe, fcntl.F_GETPIPE_SZ))
    try:
        for node in range(4):
            cluster.start_node(node, "sh", "-c", f'exec "$@" >/proc/{os.getpid()}/fd/{shared_pipe}', "sh")
        put(cluster, "r", 1, KiB)
        check(cluster, "r", 1, KiB)
        text = bytearray()

        def has_the_commit() -> bool:
            if select.select([logs], [], [], 0)[0]:
                text.extend(os.read(logs, 1 << 20))
            return b'"event":"commit"' in text

        wait_for("the lines that were held back", has_the_commit)
    finally:
        os.close(logs)
        os.close(shared_pipe)
