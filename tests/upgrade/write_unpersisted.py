"""Writes RELEASE-unpersisted.tar.xz beside this file: a cluster that was killed in an outage of its archive.

Usage: CAIRN_BUILD=THE_BUILD_OF_0.6.0 write_unpersisted.py
Its file `expected.json` has what that release answered just before.
"""

import json
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))

from faults.cluster import Cluster, wait_for  # noqa: E402
from faults.sample import configure, contents, sample_addresses  # noqa: E402
from faults.tarball import pack  # noqa: E402

NODES = range(6)


def block(cluster: Cluster, key: str, text: str, repeats: int = 3000) -> str:
    file = cluster.dir.parent / key.replace("/", "-")
    file.write_text(f"{key} {text}\n" * repeats)
    return f"{key}={file}"


def put_ranks(cluster: Cluster, step: int) -> None:
    ranks = [cluster.spawn("put", "ranks", "next", block(cluster, f"part/{rank}", str(step)), "--step", step,
                           "--rank", rank, "--ranks", 3, "--job", "three") for rank in range(3)]
    for rank in ranks:
        rank.finish()


def save(cluster: Cluster, step: int, *flags: object) -> None:
    state = cluster.dir.parent / "state"
    state.mkdir(exist_ok=True)
    (state / "mesh").write_text("the same in every version\n" * 5000)
    (state / "field").write_text(f"step {step}\n" * 5000)
    cluster.run("save", "folder", "next", state, "--step", step, "--job", "saver", *flags)


def fill_before_the_outage(cluster: Cluster) -> None:
    """The catalog is the second, since a recovery has replaced the first."""
    cluster.run("put", "early", 1, block(cluster, "only", "1"))
    cluster.run("persist", "early", 1)
    cluster.wipe(*NODES)
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    cluster.run("stage", "early", 1)
    put_ranks(cluster, 10)
    save(cluster, 100)
    cluster.run("put", "heirs", 1, block(cluster, "old", "1"), block(cluster, "gone", "1"))
    for run in "ranks", "folder", "heirs":
        cluster.run("persist", run, "newest")
    cluster.wait_healthy()


def fill_in_the_outage(cluster: Cluster) -> None:
    put_ranks(cluster, 20)
    put_ranks(cluster, 30)
    cluster.run("mark", "ranks", "step:20", "pinned")
    cluster.run("mark", "ranks", "step:30", "unfit")
    save(cluster, 200, "--base", "newest")
    save(cluster, 300)
    cluster.run("restore", "folder", "step:200", cluster.dir.parent / "state", "--job", "saver")
    save(cluster, 250, "--history", "branch")
    cluster.run("put", "heirs", 2, block(cluster, "new", "2"), "--base", 1, "--erase", "gone")
    cluster.run("put", "heirs", 3, block(cluster, "empty", "3", 0), "--base", 2)
    cluster.run("put", "unheard", 7, block(cluster, "only", "7"))


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, sample_addresses():
        cluster = Cluster(Path(folder) / "cluster")
        sample = Path(__file__).with_name(f"{cluster.run('--version').text.split()[1]}-unpersisted.tar.xz")
        try:
            configure(cluster, len(NODES))
            cluster.up()
            fill_before_the_outage(cluster)
            unmounted = (cluster.dir / "archive").rename(cluster.dir / "unmounted")
            fill_in_the_outage(cluster)
            (cluster.dir / "expected.json").write_text(json.dumps(contents(cluster)))
            cluster.spawn("put", "half", 1, block(cluster, "a", "1"), "--rank", 0, "--ranks", 2, "--job", "j")
            wait_for("an open version", lambda: "open" in cluster.run("ls", "half", code=None).text)
            cluster.kill(*NODES)
        finally:
            cluster.close()
        unmounted.rename(cluster.dir / "archive")
        pack(cluster, sample)
    print(f"Wrote {sample}: {sample.stat().st_size} bytes")


if __name__ == "__main__":
    main()
