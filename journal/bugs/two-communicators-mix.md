# Two halves of an MPI launch shared a version

Found by a tester (a model): L18 `two-communicators-mix`. Each version had one rank of each half.

**Cause.** All communicators of a launch share one token, as documented, and nothing else named the group.

**Fix.** The broadcast of the token also names the communicator's rank 0. Each rank reports those that it knows for its rank number, and a version is aborted unless its ranks have one in common.
Two communicators with the same rank 0 are not told apart.

**Test.** `test_two_halves_*` in tests/python/test_restarts.py; `Ownership.RanksOfTwoCommunicators*`. **Cost.** Reports have a new field.
