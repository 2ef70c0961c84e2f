"""What an heir borrows from a base that a recovery has given up."""

import shutil

from faults.cluster import Cluster
from support import KiB, MiB, block, content, drain_held, shard_files, start_put


def test_what_an_heir_borrows_from_a_lost_base_is_repaired(cluster: Cluster) -> None:
    with drain_held(cluster):
        for part in [start_put(cluster, "r", 1, MiB, "--rank", rank, "--ranks", 2, "--job", "job", key=key)
                     for rank, key in enumerate(["kept", "doomed"])]:
            part.finish()
        cluster.run("put", "r", 2, block(cluster, "doomed", content("r", 2, KiB, "doomed")), "--base", 1)
        cluster.kill(*range(6))
        doomed = content("r", 1, MiB, "doomed")
        for file in [file for node in range(6) for file in shard_files(cluster, node)]:
            data = file.read_bytes()
            for at in range(0, MiB, 4 * KiB):
                data = data.replace(doomed[at:at + 16], bytes(16))
            file.write_bytes(data)
        cluster.up()
        cluster.run("verify", "r", 1, code=1)
        assert cluster.json("recover", "--yes")["lost"] == [{"run": "r", "version": 1}]

        for node in range(3):
            cluster.kill(node)
            cluster.wait_status("the loss", lambda now: not now["nodes"][node]["serving"])
            shutil.rmtree(cluster.node_dir(node) / "shards")
            cluster.up()
            cluster.wait_status("the repair", lambda now: all(one["serving"] for one in now["nodes"])
                                and now["versions_awaiting_repair"] == 0)
        assert cluster.run("get", "r", 2, "kept").out == content("r", 1, MiB, "kept")
    cluster.run("persist", "r", 2)
