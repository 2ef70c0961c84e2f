# One rule for restarts

[A meeting of all ranks](restart-meeting.md) has since replaced this rule.

`restart` used to count rounds in each `Store`, and `peek` remembered one answer for each of 64 jobs. Both guessed whether a caller was late or was asking again.
Now a run has one *pick* for each job, attempt and rank count, and **only a rank that names the current pick may replace it** (`src/commit/picks.cpp`).

A process remembers what each of its ranks last got from `restart`, and names that in the next call. `peek` and commands name nothing, nor does a process whose rank has since got another pick in another process. The first line that fits decides:

1. A lone rank gets the newest fit version.
2. A repeat of the same call gets the pick.
3. A rank that names nothing and has not had the pick gets it, unless it is stale: a newer version is fit, or the pick is none and the run has a version, or it is unfit and either the call is a `peek` or no live job has claimed it.
   Then it waits for a sign of life from a rank that reads the pick, and is refused if there is none.
   A rank that only catches up with calls that others have made gets the pick too, if that is the newest fit version and the rank has joined no open version.
4. A new process waits while its job has a version open. Any rank waits for a version that all have finished.
5. If there is no pick, or the rank names it, the newest fit version becomes a new pick. A process that replaces one which had the pick makes a new one too, of the same version. So it does for the first `restart` after all ranks have only peeked, or after all had it and the job then had no process left.
6. Others get the pick if it is still the newest fit version, and are otherwise refused. One that names nothing starts a new round, so that the other ranks fall under line 3.

Making a pick or a round needs a turn, as any order does, so a late copy of a call makes none. A commit drops the job's picks from before the version was begun.

Each rank names its pick when it begins a version. Two different picks abort it, and so does one that was made after it was begun. `next` passes over such a version, so the
second try is saved. A process with no pick has its rank's last. A rank with none goes with any, because one rank may restart for all.

The catalog counts each rank's restarts and restores (`src/commit/tries.cpp`). That tells a new process from a late one, and keeps a command that has not restored from joining one that has.

## What was weighed

- Giving every late rank the pick lets a later launch under the same token restore an old version over its newer files. Refusing every late rank after a commit fails a restore beside a live writer.
  Line 3 tells them apart by whether the first launch is still reading.
- Without the new round in line 6, rank 1 of a relaunch would wait for the version that rank 0 has begun, and that version for rank 1.

## What cannot be decided

A higher attempt or a new token settles each.

- Rank 0 asks twice and rank 1 once. Rank 0 may be going back, or may have looked first. It counts as going back, and the next saves abort if the picks differ.
- If rank 1 then asks again before it has begun a version, it may be catching up, or going back. While the newest fit version is unchanged it counts as catching up, so that ranks which call equally often agree in any order.
- So a rank that has called more often than the others [can mix two tries](bugs/extra-restart-lets-tries-mix.md), if it saves before it has gone back with them.
