"""A disk that is mounted after its node has started takes the place of what the node found there."""

import re
import subprocess
from pathlib import Path

from support import MiB, Start, check, drain_held, keep_unpersisted, put


def test_a_node_takes_the_folder_that_is_mounted_over_its_own(start: Start, tmp_path: Path) -> None:
    point, device = tmp_path / "point", tmp_path / "device"
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    with drain_held(cluster):
        put(cluster, "r", 1, 4 * MiB)
        keep_unpersisted(cluster)
    cluster.kill(*range(4))
    point.mkdir()
    device.mkdir()
    for node in range(4):
        cluster.node_dir(node).rename(device / f"node-{node}")
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r'(?m)^folder = "', f'folder = "{point}/', config.read_text()))
    for node in range(4):
        cluster.start_node(node, "unshare", "-rm")
    cluster.wait_status("the empty folders", lambda status: "the catalog is lost" in str(status["problems"]))

    for node in range(4):
        subprocess.run(["nsenter", f"-t{cluster.group(node)}", "-U", "-m", "--preserve-credentials",
                        "mount", "--bind", device, point], check=True)
    cluster.wait_healthy()
    check(cluster, "r", 1, 4 * MiB)
