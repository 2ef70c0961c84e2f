# After a gap, a run's own user was told that a sound version is damaged

- **Found by** a tester (a model).
- **How it showed.** It borrowed from pruned bases whose records the gap had taken. The owner could read it.
- **Cause.** A read is allowed by the run of the version that wrote the bytes, which the catalog no longer knew.
- **Fix.** A recovery reads the indexes of such heirs, and notes the run of up to 1,024 lenders. The records alone name only the nearest base, and the reader's word cannot count.
- **Tests.** `test_a_user_reads_what_a_version_borrows_from_bases_whose_records_are_lost`.
