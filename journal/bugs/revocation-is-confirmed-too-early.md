# One's own revocation did not wait for the archive, and a repeat hit the wrong key

- **Found by** a tester (a model): `own-revocation-dies-with-the-buffer` and `repeated-revoke-ends-the-new-credential`.
- **How it showed.** An administrator revoked the credential in use during an outage, got exit 0, and had it back after the buffer's loss. Others got exit 6 with "run this command again", which then revoked the user's new credential of that name.
- **Cause.** `revoke` was the only way to ask whether the archive had a revocation, and a revoked credential could not ask.
- **Fix.** Over a connection that it still has, an ended administrator may ask that one question, whose answer is a counter. `credential list` warns while the archive lags, and the message points there.
- **Weighed.** Always exiting 6 for one's own revocation would make the usual case look like a failure. Refusing to issue the name again during the outage would block the replacement of a leaked key, and the late repeat would still hit it afterwards.
- **Test.** `test_ones_own_revocation_is_not_confirmed_before_the_archive_has_it`.
