# A new setting hid from the cluster that its disks were old

- **Found by** a tester (a model).
- **How it showed.** In an outage, a quota was set on disks that had been put back. An ended rule then pruned. In `new-credential-undoes-a-revocation`, a revoked credential worked for good.
- **Cause.** The start compared only the highest editions of the log and the catalog.
- **Fix.** It compares each key that it passes, by edition and value.
- **Tests.** `Site.LaterSettingsDoNotHideOneThatTheCatalogHasLost`.
