"""Credentials for the load: one that its writers use, and three that must be refused."""

import json
import subprocess
import threading
import time
import tomllib
from pathlib import Path
from typing import NamedTuple

from .client import Client
from .cluster import BIN
from .readers import Reader

CHANGES = ["evict", "mark", "retain", "begin", "restart"]


class Credentials(NamedTuple):
    writer: Path  # May write the runs NAME-*.
    reader: Path  # May only read them.
    stranger: Path  # May write only other runs.
    revoked: Path


def issue(config: Path, name: str, folder: Path) -> Credentials:
    def credential(*args: object) -> None:
        subprocess.run([BIN / "cairn", "credential", *map(str, args), "--config", config], check=True,
                       stdout=subprocess.DEVNULL)

    scopes = {"writer": ("write", f"{name}-"), "reader": ("read", f"{name}-"),
              "stranger": ("write", f"not-{name}-"), "revoked": ("write", f"{name}-")}
    for role, (access, prefix) in scopes.items():
        credential("issue", f"{name}-{role}", "--access", access, "--prefix", prefix,
                   "--output", folder / role)
    credential("revoke", f"{name}-revoked")
    return Credentials(**{role: folder / role for role in scopes})


def keep_usable(config: Path, issued: Credentials, stop: threading.Event) -> None:
    """A file works while a node that it lists runs. Each gets the new list only when few are left."""
    while not stop.wait(0.5):
        nodes = tomllib.loads(config.read_text())["nodes"]
        for file in issued:
            settings = tomllib.loads(file.read_text())
            if len(set(settings["nodes"]) & set(nodes) - {"retired"}) < 3:
                fresh = file.with_suffix(".new")
                fresh.touch(0o600)
                fresh.write_text("".join(f"{key} = {json.dumps(value)}\n"
                                         for key, value in {**settings, "nodes": nodes}.items()))
                fresh.replace(file)


def trespass(reader: Reader, client: Client, run: str, version: int, ops: list[str]) -> None:
    op = reader.random.choice(ops)
    client.call(f"forbidden_{op}", run=run, version=1 << 40 if op == "begin" else version, mark="unfit",
                keep_last=1, keep_every=0, on=True, job="trespasser", rank=0, ranks=1, take_over=True)
    time.sleep(0.5)


def meddle(reader: Reader, client: Client, run: str) -> None:
    """Looks at the run, as it may, and tries to change it."""
    if newest := client.call("newest", run=run).result:
        trespass(reader, client, run, newest, CHANGES)


def pry(reader: Reader, client: Client, run: str) -> None:
    """Tries to see the run, or to change it."""
    trespass(reader, client, run, 1, [*CHANGES, "prune", "newest", "versions", "open"])
