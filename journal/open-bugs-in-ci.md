# Running the scripts of open bugs

**The problem.** Each open bug has a script that is expected to fail. They grew from 19 to 89, and many load a cluster until it breaks.

| Tried | Result |
|---|---|
| 18 at once, beside the other tests of CI | Several clusters of 64 nodes used up the 32,768 process IDs. Nearly 50 system tests failed within a minute or so, most with "cannot start a thread". Of the scripts, 76 showed their bug, 4 did not, and 9 could not judge |
| After the other tests, with the crowded ones in turn | Chosen |

Each script has its own namespaces, so it signals no stranger when process IDs wrap, and leaves no process.

A bug that depends on timing can show in other words than those in `bugs.toml`. With so many scripts that would fail CI by chance, so a script fails the test only if three runs in a row end otherwise. One that is broken, as by a changed flag, still does.

In that same run of CI, `test_looks_at_a_slow_archive_run_side_by_side` waited 15.4 s under TSan, where it allows 15. Just then clang-tidy had been given a higher priority than the tests, by hand.
On an idle machine the wait is 1.8 to 2.0 s, in 0.5.0, in the new code and under TSan. So starvation is the likely cause, and the test is unchanged.
