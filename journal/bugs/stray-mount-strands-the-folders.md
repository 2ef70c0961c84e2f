# A node waits for a disk that was mounted once by mistake (open)

**Found by** a tester (a model).

**How it shows.** An empty disk is mounted over a node's folder, the node starts and serves on it, and the disk is unmounted. The node then waits for that disk.

**Why it stays.** Two histories leave the same bytes everywhere. In one, the mount was a mistake. In the other, an operator gave the node a new disk by mounting it over the old folder, and after a reboot the mount is late.
In both, the node has taken shards and a seat on the disk, and the folder beneath is stale.

| Option | Verdict |
|---|---|
| Serve on the folder beneath, as on an old copy | In the second history it fills the root disk. The mount then comes, hides the later folder, and needs an operator where today it needs none |
| Do so after some minutes | No time is right, and a mount that an operator mends an hour later is the usual case |
| Refuse the empty disk at first | The node cannot see beneath a mount. The other nodes know only that the mount point has changed, which is also how a disk is added |

Nothing is lost: the node counts as down, its shards are rebuilt, and status names both ways out.

**Test.** `stray-mount-strands-the-folders` in `tests/known_bugs`.
