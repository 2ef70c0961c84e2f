# An administrator who revoked itself waited 30 s

- **Found by** a developer.
- **How it showed.** `credential revoke` of the caller's own credential, which had issued others, said that a node had not heard, and waited.
- **Cause.** A node that had learned of that revocation from the coordinator refused the caller's news of the others, and might still honour them.
- **Fix.** A node that is shown a revoked administrator fetches all its vouchers again, so its refusal is as good as an answer. That counts only for the caller's own credential.
- **Test.** `test_an_administrator_who_revokes_itself_does_not_wait`.
- **Cost.** One question to the coordinator for each credential in use, once for each revoked administrator that calls a node.
