"""Looks at the archive without the cluster, and at what is left in it when all is settled."""

import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from .client import Client
from .history import Recorder
from .readers import Reader, open_version


def browse(reader: Reader, client: Client, run: str) -> None:
    """Lists, then reads a version that is there, or pruned, or not yet persisted."""
    listed = [info["version"] for info in client.call("archive_versions", run=run).result or []]
    newest = max(listed, default=1)
    version = reader.random.choice([max(1, newest + reader.random.randint(-4, 2)),
                                    reader.random.randint(1, newest)])
    if held := open_version(client, run, version, "archive_open"):
        client.call("read", **held)
    time.sleep(0.5)


def packs_in(bucket: Path) -> list[tuple[Path, Path]]:
    """Each with its version's folder."""
    return [(version, pack) for version in bucket.glob("data/*") for pack in version.rglob("[!.]*-*")]


def census(bucket: Path) -> dict[str, Any]:
    """How many versions have an index in the folder, and the ranks whose packs the others have left."""
    writers: dict[str, set[str]] = defaultdict(set)
    for version, pack in packs_in(bucket):
        writers[version.name].add(pack.name.partition("-")[0])
    return {"indexes": sum("index" in ranks for ranks in writers.values()),
            "remains": sorted(sorted(map(int, ranks)) for ranks in writers.values() if "index" not in ranks)}


def record_census(bucket: Path, recorder: Recorder) -> None:
    """The reply also says when each pack without an index was written, to trace one that should be gone."""
    written = {f"{version.name}/{pack.name}": pack.stat().st_mtime for version, pack in packs_in(bucket)
               if not any(version.glob("index-*"))}
    recorder.got(*recorder.sent("census", {}), {"result": census(bucket), "written": written})
