# Wrong bytes in a base left its heir listed as whole

- **Found by** a tester (a model): AV4, EV9, MA5, `verified-damage-misses-the-heirs`.
- **How it showed.** `verify` found all 32 packs of a base zeroed. The restart point borrowed the last one, stayed `persisted`, and passed `persist`.
- **Cause.** A check names one lacking pack for each writer and portion, and heirs read only those.
- **Fix.** A whole check reads all that a version borrows from a writer with wrong bytes, and the restart point gets one at once. Samples still read only the named packs, since they come every 10 s.
- **Test.** `test_wrong_bytes_in_a_base_have_all_that_its_heir_borrows_read`.
- **Left.** Older heirs show it only when they are read, verified, persisted or evicted by order.
