# One pack that answered 500 stopped a run at its quota

- **Found by** a tester (a model).
- **How it showed.** The run's rule pruned nothing more, its saves waited for the quota, and `status` said healthy.
- **Cause.** [The look for kept versions](prune-counts-a-purged-version.md) waited for all of them, and began each failed check anew, out of sight.
- **Fix.** A kept version whose check keeps failing holds back only the versions that it would replace. Those are looked for too, and count against no quota. `status` names it, and is not healthy after 10 s of that.
- **Test.** `FailingPacks.*` in tests/unit/commit/pack_audit_test.cpp.
- **Rejected.** Counting the version as whole, since its error may never pass. Treating it as lost is not enough either: the one that stays in its place fills the quota.
- **Cost.** A save at the quota waits for two failures, about 20 s.
