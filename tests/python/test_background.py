"""A commit in the background, as a solver sees it."""

from pathlib import Path

import numpy as np
import pytest

import cairn

from .support import MiB, assert_same, noise, paused


def test_a_failure_is_told_without_an_exception(run: cairn.Run) -> None:
    commit = run.begin(1, cairn.Participant(0, 2, "job")).commit_async()
    run.abort(1, "it was called off")
    assert "it was called off" in (commit.failure() or "")
    with run.begin(2, cairn.Participant(0, 1, "job")) as tx:
        tx.put("key", b"value")
        assert tx.commit_async().failure() is None


def test_every_kind_of_put_passes_through_the_spool(small_cluster: Path, tmp_path: Path,
                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("CAIRN_SPOOL", str(tmp_path))
    run = cairn.connect(small_cluster / "client.toml", memory_bytes=8 * MiB).run("spool")
    rough, smooth = noise(MiB), np.sin(np.arange(MiB) / 99).reshape(1024, 1024)
    with run.begin(1) as tx, paused(small_cluster, "node-*.pid"):
        tx.put("rough", rough)
        tx.put("gaps", smooth[::2, ::3])
        tx.put_box("u", (0, 0), smooth[::2, ::3])
        tx.put_stream("stream", [rough.tobytes(), b"tail"])
        commit = tx.commit_async()
    assert commit.wait().spooled_bytes > 8 * MiB
    version = run.open(1)
    assert_same(version.get("rough"), rough)
    assert_same(version.get("gaps"), smooth[::2, ::3])
    assert_same(version.array("u")[:, :], smooth[::2, ::3])
    assert version.get("stream").tobytes() == rough.tobytes() + b"tail"


def test_unchanged_blocks_are_not_sent(run: cairn.Run) -> None:
    values = np.arange(100.0)
    for reused in (0, 400, 0):
        values[1] += 1
        with run.begin_next(reuse=1) as tx:
            tx.put_many({"even": values[::2], "odd": values[1::2]})
        assert tx.stats().reused_bytes == reused
        assert_same(run.open().get("even"), values[::2])
