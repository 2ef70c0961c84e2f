# The list called a credential valid that the nodes refused

- **Found by** a tester (a model): `new-secret-lists-dead-credentials-as-valid` and `recovered-credential-stays-unknown`.
- **Causes.** A grant did not say under which secret it was issued. And a node kept "unknown" for ever, though a recovery can bring a credential back.
- **Fix.** A grant has the nodes' public key in a new last field, and the list shows another key as `ended`. A node keeps "unknown" and "waiting" for 1.5 s.
- **Weighed.** Revoking every grant when the coordinator starts with another secret needs no field, but one mistyped secret would then end all credentials for good.
- **Tests.** `test_changing_the_secret_ends_every_credential_and_keeps_the_data` and `test_on_old_disks_credentials_wait_for_the_archive`.
- **Left.** Nothing tells under which secret 0.5.0 issued a grant, so those are listed as before.
