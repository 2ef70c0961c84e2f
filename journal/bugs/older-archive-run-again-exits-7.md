# `recover --older-archive`, run again as told, exited 7

- **Found by** a tester (a model): `older-archive-run-again-exits-7`.
- **How it showed.** The command exited 6 and said to run it again. The cluster ended the mend meanwhile, and the second run exited 7. The help also denied its limit of 60 s.
- **Cause.** The command knows a repeat only by a gap that is still open.
- **Fix.** Both messages, the help and the manual now say so. The exit code stays.
- **Test.** None, as only words changed.
- **Weighed and not built.** Exit 0 after a recent mend. That mend may be of another gap, and the cluster may not yet have noticed an older archive, so a new order could pass without effect.
