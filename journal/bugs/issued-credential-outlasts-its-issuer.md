# A credential outlasted the administrator who had issued it

- **Found by** testers (models): `administrator-outlasts-its-expiry` and `revoke-misses-what-an-earlier-key-issued`.
- **How it showed.** A guest administrator issued itself a credential with no expiry. And after an administrator's key had been replaced, revoking that name left what the earlier key had issued, though the list named it as the issuer.
- **Cause.** [The earlier fix](revoked-administrator-keeps-a-way-in.md) followed only revocation, and only one key.
- **Fix.** `save_grant` cuts an expiry to the issuer's, and the command says so. A revocation starts from every key of that name.
- **A wrong step.** The first fix followed names all the way down, which was shorter. A second tester (a model) showed that revoking Ada then ended the users of a valid Bob, if she had once issued a key of his name: `test_revoking_spares_what_another_key_of_an_issued_name_issued`.
- **Weighed.** Refusing the longer expiry would break scripts of an administrator whose own credential has one. If a name has gone to another person, going by name revokes too much; that is the safe side, each one is named, and `--keep-issued` avoids it.
- **Tests.** `test_nothing_outlasts_the_administrator_who_issued_it`. The last lines of `test_what_an_administrator_issued_ends_with_it` demanded the second bug, and now demand its absence.
- **Left.** Credentials that 0.5.0 issued keep their expiry, as an upgrade must not shut users out. The changelog says to check them.
