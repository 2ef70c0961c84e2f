# How a rank knows that a restore has succeeded

Ranks used to take the staging folder's absence for success. It is also absent before a restore, after another one, and after `rm -rf`.

| Option | Verdict |
|---|---|
| Wait for all ranks, as `save` does | Simplest, and no rank is late. But it breaks ranks that run in turn, and hosts with folders of their own, which 0.3.0 documents |
| An extended attribute on DIR | Invisible, but many shared file systems have none |
| The coordinator remembers | A restore from an archive alone has none |
| **The staging folder is renamed to a record** | Chosen. One rename ends "incomplete" and proves success. The last rank to see it removes it |

A rank that has seen a record before is in a new round, so a token can be used again. One case cannot be told from a late rank: a launch dies before rank R
has come, the next has the same token, and R is now first. So R gives the others 2 s to begin a new round, and trusts a record only within the deadline.
What remains needs a reused token, a relaunch within that deadline, and R over 2 s ahead of every other rank.

Since 0.5.0 [all ranks meet](restore-meeting.md), so none is late. The record still shows the end.
