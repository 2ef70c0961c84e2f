"""The files of a directory archive are synced before they count, and are private."""

import os
import subprocess
from pathlib import Path

import pytest
from faults.cluster import BIN, wait_for
from faults.sample import SAMPLES
from purges import FLAGS, NODES, packs, put_persisted
from support import UNAVAILABLE, MiB, Start, put


@pytest.mark.parametrize("fault", ["fail", "hang"])
def test_a_version_is_persisted_only_after_its_folder_is_synced(start: Start, tmp_path: Path,
                                                                fault: str) -> None:
    cluster = start(*FLAGS, "--archive", tmp_path / "cluster-0/archive")
    faults = cluster.dir / "faults"
    faults.mkdir()

    def restart(*changes: Path) -> None:
        cluster.kill(*NODES)
        for change in changes:
            change.unlink()
        for node in NODES:
            cluster.start_node(node, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_sync.so'}",
                               f"SYNC_FOLDER={cluster.dir / 'archive/data'}", f"SYNC_FAULTS={faults}")
        cluster.wait_serving()

    (faults / fault).touch()
    restart()
    put(cluster, "r", 1, MiB)
    wait_for("the packs to have their names", lambda: len(packs(cluster)) == 2)
    if fault == "fail":
        restart()  # The next try finds the packs.
        cluster.run("persist", "r", 1, "--timeout", "3s", code=UNAVAILABLE)
    restart(faults / fault)
    cluster.run("persist", "r", 1)
    assert packs(cluster)[0].parent.name in (faults / "synced").read_text()


def test_an_archive_that_everybody_can_read_is_named_and_gets_private_packs(start: Start,
                                                                            tmp_path: Path) -> None:
    home = tmp_path / "old"
    home.mkdir()
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", SAMPLES / "0.2.0.tar.xz"], cwd=home,
                   check=True)
    archive = home / "archive"
    (archive / ".Uploads").mkdir(exist_ok=True)
    subprocess.run(["chmod", "-R", "u=rwX,go=rX", archive], check=True)
    old = set(archive.glob("data/**/*"))
    umask = os.umask(0o022)
    try:
        cluster = start(*FLAGS, "--archive", archive)
    finally:
        os.umask(umask)
    cluster.run("recover", "--yes")
    put_persisted(cluster, 1)
    assert {path.stat().st_mode & 0o077 for path in set(archive.glob("data/**/*")) - old} == {0}
    advice = f"chmod -R go-rwx {archive}"
    cluster.wait_status("the advice", lambda status: advice in "".join(status["problems"]))
