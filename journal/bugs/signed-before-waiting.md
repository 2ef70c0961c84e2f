# A request that had waited for its turn was refused for its date

- **Found by** a tester (a model): `signed-before-waiting`.
- **Showed** as 403 `RequestTimeTooSkewed`, though no clock was wrong.
- **Cause:** it was signed first, and then waited for the drain's window.
- **Fix:** it is signed after its content has come.
- **Test:** `S3.ARequestIsSignedAfterItsContentHasCome`.
- **Cost:** none recorded.
