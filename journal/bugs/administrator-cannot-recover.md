# An issued credential could not `recover`, and was not told why

- **Found by** a tester (a model): G11, `administrator-cannot-recover`.
- **How it showed.** With the catalog gone, `status` called running nodes unreachable, and `recover` waited out its timeout.
- **Cause.** Only the catalog can vouch for such a credential, and the node waited for it longer than `status` does.
- **Fix.** `status` is told in time that the node runs, `recover` is refused, and both name the owner's file. Letting it through would let a revoked credential replace the catalog.
- **Test.** `test_an_issued_credential_is_told_which_one_can_recover`.
- **Cost.** None. `/metrics` still gives 503 to an issued credential meanwhile.
