"""A caller's timeout holds while others, with longer ones, wait for the same silent archive."""

from faults.cluster import Cluster
from support import UNAVAILABLE, MiB, content, put_cold


def test_no_caller_inherits_anothers_patience(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 8 * MiB)
    cluster.run("ls", "r", 1)  # The index is in the nodes' memory from here on.
    with cluster.paused("archive"):
        patient = [cluster.spawn("get", "r", 1, "data", "--timeout", "5m"), cluster.spawn("stage", "r", 1)]
        # By the end of this one, the patient callers' fetches are under way.
        cluster.run("get", "r", 1, "data", "--offset", 7 * MiB, "--timeout", "1s", code=UNAVAILABLE)
        hasty = [cluster.spawn("get", "r", 1, "data", "--timeout", "2s")]
        hasty += [cluster.spawn(command, "r", 1, "--timeout", "5s") for command in ("verify", "stage")]
        for command in hasty:
            # A node gives a fetch 20 s. The words are the library's, not those of the command's own timer.
            assert "no answer from the store" in command.finish(UNAVAILABLE, limit_s=15).err
        assert all(command.running for command in patient)
    same = patient[0].finish().out == content("r", 1, 8 * MiB)
    assert same
    patient[1].finish()
