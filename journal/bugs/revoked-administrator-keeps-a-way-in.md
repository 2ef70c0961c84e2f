# A revoked administrator kept a way in

- **Found by:** reading the manual, as K53.
- **How it showed:** A second credential that the administrator had issued to itself still administered.
- **Cause:** `revoke` ended one credential only.
- **Fix:** A grant records its issuer's ID, in a new last field; older ones go by the issuer's name. `revoke` ends the whole
  line in one order, but spares the caller, so that an administrator can replace its own key. `--keep-issued` overrules it.
  The coordinator refuses to save a grant whose issuer has been revoked meanwhile.
- **Test:** `test_what_an_administrator_issued_ends_with_it`.
- **Cost:** Revoking an administrator without the flag aborts the open versions of those it issued credentials to.
- **Left:** The owner's credential still ends only with the secret.
