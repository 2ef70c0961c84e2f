# Old disks undid a revocation

- **Found by** a developer (a model) as K48, and staged by a tester (a model): `old-disks-undo-a-revocation`.
- **How it showed.** With every disk put back, a revoked credential read data again.
- **Cause.** The archive knew nothing of revocations.
- **Fix.** A revocation has an entry appended, with the IDs of all that are revoked. A catalog that meets one which it lacks halts, and a recovery counts such records as behind, which ends their credentials.
- **Test.** `test_old_disks_do_not_undo_a_revocation`.
- **Cost.** An entry for each revocation, and a field in `LogPayload`, `ClusterRecord` and a task's result.
- **What is left.** Old disks show no revocation that the archive has yet to take, or while it does not answer. Reads by ID go on meanwhile.
