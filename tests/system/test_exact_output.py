"""Output gives names and values exactly, and shows nobody what is not theirs to see."""

import os

from faults.cluster import Cluster
from support import INVALID, Start, block, whole_status


def test_json_tells_apart_runs_whose_names_are_not_utf8(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    for name in b"h\xf6he", b"h\xfche", "höhe".encode():
        cluster.run("put", os.fsdecode(name), 1, block(cluster, "key", b"bytes"))
    assert cluster.json("ls") == ["höhe", {"run": "h\ufffdhe", "run_hex": "68f66865"},
                                  {"run": "h\ufffdhe", "run_hex": "68fc6865"}]
    assert {run.get("run_hex") for run in whole_status(cluster)["runs"]} == {None, "68f66865", "68fc6865"}


def test_a_key_in_the_archives_url_is_not_printed(shared: Cluster) -> None:
    ended = shared.run("ls", "--archive", "s3://KEY:hidden/too@bucket", code=INVALID)
    assert "s3://BUCKET/PREFIX" in ended.err and "hidden" not in ended.err
