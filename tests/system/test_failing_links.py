"""Where a file system cannot make a link, the error says that a link is the cause."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from trees import cairn, write

LINKS = 100


def with_mount(cluster: Cluster, mount: str, folder: Path, *args: object) -> Command:
    """Runs a command that alone has this mount, in which $0 is the folder."""
    argv = ["unshare", "--mount", "--map-root-user", "sh", "-c", f'mount {mount} && exec "$@"', folder,
            BIN / "cairn", *args]
    cluster.commands.append(Command(list(map(str, argv)), cluster.env))
    return cluster.commands[-1].finish(None)


@pytest.mark.parametrize("kind, link", [("hard", os.link), ("symbolic", os.symlink)])
def test_a_restore_names_the_link_that_it_cannot_make(shared: Cluster, run: str, tmp_path: Path, kind: str,
                                                      link: Callable[[Path, Path], None]) -> None:
    tree = write(tmp_path / "tree", {"mesh": b"mesh"})
    for number in range(LINKS):
        link(tree / "mesh", tree / f"name-{number}")
    cairn(shared, "save", run, 1, tree)
    disk = write(tmp_path / "disk", {})
    # A tmpfs counts each link of either kind as an inode.
    failed = with_mount(shared, f'-t tmpfs -o nr_inodes={LINKS // 2} none "$0"', disk,
                        "restore", run, 1, disk / "target")
    assert failed.code != 0 and f"{kind} link" in failed.err, failed.err


def test_up_names_the_hard_link_that_an_archive_cannot_make(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    uploads = write(tmp_path / "archive/.Uploads", {})
    try:
        # No hard link leads out of a mount.
        failed = with_mount(cluster, '--bind "$0" "$0"', uploads, "up", cluster.dir, "--nodes", 4,
                            "--capacity", "100MiB", "--archive", uploads.parent, "--timeout", "20s")
    finally:
        cluster.close()
    assert failed.code != 0 and "hard link" in failed.err, failed.err
