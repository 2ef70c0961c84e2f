"""A stopped cluster's folder as one file, for the samples in tests/formats and tests/upgrade."""

import os
import re
import secrets
import subprocess
from pathlib import Path

from faults.cluster import Cluster


def pack(cluster: Cluster, sample: Path) -> None:
    """Leaves out the secret and what is made from it. The test draws a new one."""
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r"(?m)^secret = .*", 'secret = "SECRET"', config.read_text()))
    left_out = ["logs", "client.toml", "plots.toml", "*.pem", "*.log", "*.pid", "*.tmp", "reserve*",
                ".Uploads"]
    subprocess.run(["tar", "--create", "--sparse", "--xz", "--sort=name", "--owner=0", "--group=0",
                    *(f"--exclude={name}" for name in left_out), "--file", sample, "."],
                   cwd=cluster.dir, env={**os.environ, "XZ_OPT": "-9"}, check=True)


def unpack(sample: Path, cluster: Cluster) -> None:
    """Also edits the configuration as the upgrade asks of an operator."""
    cluster.dir.mkdir()
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", sample], cwd=cluster.dir, check=True)
    config = cluster.dir / "cluster.toml"
    text = re.sub(r"(?m)^catalog_\w+_port = .*\n", "", config.read_text())
    name = "" if re.search("(?m)^cluster = ", text) else 'cluster = "old"\n'
    config.write_text(name + text.replace('"SECRET"', f'"{secrets.token_hex(32)}"'))
