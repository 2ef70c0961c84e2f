"""One bad link or disk does not keep a version from getting its index."""

from pathlib import Path

import pytest
from support import MiB, Start, block, content, in_own_network
from test_passing_faults import NODES, begin_fault, start_on_bad_disks


@pytest.mark.parametrize("fault", ["cut", "mtu"])
def test_a_version_is_saved_beside_a_bad_link(tmp_path: Path, fault: str) -> None:
    assert "saved" in in_own_network("bad_links.py", tmp_path / "cluster", fault, as_init=True)


def test_a_version_is_saved_though_a_builder_cannot_store_its_pages(tmp_path: Path) -> None:
    """A builder that is silent for half a second loses its range before it meets its bad links. Nothing can
    rule that out, so the case is staged until it has happened. The version must be saved every time."""
    for staging in range(6):
        told = in_own_network("bad_links.py", tmp_path / f"cluster-{staging}", "pages", as_init=True)
        assert "saved" in told
        if "met the bad links" in told:
            return
    pytest.fail("no builder's pages ever met the bad links")


def test_keys_that_their_home_cannot_read_are_sent_again(start: Start) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", 256 * MiB)
    cluster.kill(*NODES)
    config = cluster.dir / "cluster.toml"
    lines = [line for line in config.read_text().splitlines() if not line.startswith("node_memory")]
    config.write_text("\n".join(['node_memory = "32MiB"', *lines, ""]))
    faults = begin_fault(cluster, "read")
    start_on_bad_disks(cluster, "#")  # So begin the names of files that have none.
    source = block(cluster, "", b"state")
    keys = [content("r", 1, 200, str(key)).hex() for key in range(3200)]
    ranks = 8
    writers = [cluster.spawn("put", "r", 1, *(f"{key}{rank}{source}" for key in keys), "--rank", rank,
                             "--ranks", ranks, "--job", "job") for rank in range(ranks)]
    for writer in writers:
        writer.finish()
    assert any(fault.stat().st_size for fault in faults)
    assert cluster.run("get", "r", 1, f"{keys[0]}0").out == b"state"
