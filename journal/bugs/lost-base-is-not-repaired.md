# What an heir borrowed from a lost base was never repaired

- **Found by:** a tester (a model), as `lost-base-is-not-repaired`.
- **How it showed:** `recover` gave up a base and kept its heir. Disks were then replaced one at a time, each with nothing awaiting repair, and an acknowledged version on that heir died.
- **Cause:** Repair goes by a version's own segment table, and passed over lost versions.
- **Fix:** While nodes keep a lost version's shards, its heirs are repaired with what they borrow from it, since its own table may be gone (`RepairTask::lenders`).
  What can still be read of the base is repaired too, because the drain uploads whole packs.
- **Test:** `test_what_an_heir_borrows_from_a_lost_base_is_repaired`.
- **Cost:** A new field in a repair's task. Each such heir's survey reads its table of borrowed segments.
