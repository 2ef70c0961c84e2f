# The bulletin

With every disk put back, [a commit](bugs/old-disks-forget-a-commit.md) left no trace until its whole drain had ended. [A fence](bugs/outage-forgets-a-fence.md) waited 5 to 60 s for an entry of the log.

| Option | Cost of a commit | What stays silent |
|---|---|---|
| Wait for the archive | Its round trip, and no commits in an outage | Nothing |
| An entry of the log, not awaited | About seven requests, and a log of twice the length. Entries go one at a time, so a small version would be persisted an entry later | The entry before it and its own, or an outage |
| **One object that is overwritten, not awaited** | One request, beside the drain | That request and one before it, or an outage |

Only the third was built. The object has the payload of an entry, with the 32 newest unpersisted versions and the unlogged fences. So the code that compares entries with the catalog compares it too, and halts.
A recovery names the versions that only it shows, takes its marks, and fences its jobs. Readers of the archive do not look at it.

Its name moves on with the log, as a head's does, since a bucket may limit an object's versions.

Mistakes on the way: the versions were first in `records`, where the parser rightly refuses committed ones, so no cluster started again. And old bulletins were deleted sooner than old heads, which made a backup's `rsync` exit 24.
A tester (a model) then made the bulletin alone answer 500, which stopped the drain after a failover. One that fails twice while the head answers now counts as absent: `Publishing.AnUnreadableBulletin*`.

The first bulletin had only the 32 newest versions, so a busy run pushed out another's. It now has each run's newest too: `Site.TheBulletinHas*`.

## What it cannot do

In an outage nothing reaches the archive, so the disks and the archive are those of a cluster that never made the commit or the fence. Both cases have scripts among the known bugs, as has
[the original of a copy](bugs/twins-that-nothing-tells-apart.md), which a recovery on the copy never touches.
