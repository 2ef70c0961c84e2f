"""`cairn up` and `cairn down` on processes that they cannot inspect."""

import pytest
from faults.cluster import BIN, Cluster, Command
from support import REFUSED


@pytest.mark.parametrize("command", ["up", "down"])
def test_another_user_namespace_is_refused_and_orphans_nothing(shared: Cluster, command: str) -> None:
    before = {file: file.read_text() for file in shared.dir.glob("*.pid")}
    argv = ["unshare", "--map-root-user", str(BIN / "cairn"), command, str(shared.dir)]
    assert "another user namespace" in Command(argv, shared.env).finish(REFUSED).err
    assert {file: file.read_text() for file in shared.dir.glob("*.pid")} == before
    shared.wait_healthy()
