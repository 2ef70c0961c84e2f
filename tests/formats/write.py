"""Writes RELEASE.tar.xz beside this file: the nodes' folders and the archive of a small cluster.

Run it once for each release, after `make all`. Never replace the sample of a release that is out.
"""

import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))

from faults.cluster import Cluster, wait_for  # noqa: E402
from faults.sample import SAMPLES, codecs_in, configure, sample_addresses  # noqa: E402
from faults.tarball import pack  # noqa: E402

NODES = 4


def make_tree(tree: Path) -> None:
    (tree / "mesh" / "empty folder").mkdir(parents=True)
    (tree / "mesh" / "größe.dat").write_bytes(bytes(range(256)) * 20)
    (tree / "empty").touch()
    (tree / "run.sh").write_text("#!/bin/sh\n")
    (tree / "run.sh").chmod(0o755)
    (tree / "latest").symlink_to("mesh/größe.dat")


def add_a_written_file_and_a_fork(cluster: Cluster) -> None:
    written = cluster.dir / "written"
    written.write_bytes(bytes(range(251)) * 40 + bytes(3000) + b"end")
    cluster.run("files", 2, 3, 500, written, program="file_writer")
    for version, step, how in (3, 10, ["trust"]), (4, 20, ["trust"]), (5, 15, ["branch", "--from", "3"]):
        cluster.run("put", "files", version, f"key={written}", "--step", step, "--history", *how)
    cluster.run("persist", "files", 5)


def add_a_quota_and_a_name_used_again(cluster: Cluster) -> None:
    cluster.run("quota", "again", "--buffer", "100MiB", "--archive", "1GiB")
    cluster.run("put", "again", 5, f"old={cluster.dir / 'written'}")
    cluster.run("rm", "again", "--all", "--yes")
    cluster.run("put", "again", 1, f"new={cluster.dir / 'written'}")
    cluster.run("persist", "again", 1)


def is_sealed(file: Path) -> bool:
    """Its table ends with a small count of entries and a checksum."""
    return file.stat().st_size >= 1 << 20 and 0 < int.from_bytes(file.read_bytes()[-8:-4], "little") < 100


def fill(cluster: Cluster) -> None:
    archive = cluster.dir / "archive"
    (cluster.dir / "persisted.txt").write_bytes(cluster.run("write-persisted", program="format_sample").out)
    make_tree(cluster.dir / "tree")
    cluster.run("save", "files", 1, cluster.dir / "tree")
    cluster.run("persist", "files", 1)
    cluster.run("credential", "issue", "plots", "--access", "read", "--prefix", "b",
                "--output", cluster.dir / "plots.toml")
    wait_for("pruned versions to leave the archive", lambda: len(os.listdir(archive / "data")) < 14)
    add_a_written_file_and_a_fork(cluster)
    add_a_quota_and_a_name_used_again(cluster)
    assert codecs_in(archive) == set(range(6)) and list(archive.glob("log/volumes/*"))

    unmounted = archive.rename(cluster.dir / "unmounted")
    written = cluster.run("write-unpersisted", program="format_sample")
    (cluster.dir / "unpersisted.txt").write_bytes(written.out)
    wait_for("the nodes to note it", lambda: len(list(cluster.dir.glob("node-*/committed/*"))) == NODES)
    wait_for("a sealed file", lambda: any(map(is_sealed, cluster.dir.glob("node-*/shards/*.shards"))))
    cluster.down()
    unmounted.rename(archive)


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, sample_addresses():
        cluster = Cluster(Path(folder) / "cluster")
        sample = SAMPLES / f"{cluster.run('--version').text.split()[1]}.tar.xz"
        try:
            configure(cluster, NODES)
            cluster.up()
            fill(cluster)
        finally:
            cluster.close()
        pack(cluster, sample)
    print(f"Wrote {sample}: {sample.stat().st_size} bytes")


if __name__ == "__main__":
    main()
