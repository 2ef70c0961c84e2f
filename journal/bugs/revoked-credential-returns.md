# A revoked credential came back with old disks or a backup

- **Found by** testers (models): `old-disks-honour-a-revoked-credential` and `backup-revives-a-revoked-credential`. The manual had the second as a caveat.
- **How it showed.** On old disks with the archive away, a revoked credential read its run. After a recovery from a backup, one deleted the run before anybody could repeat the revocation.
- **Cause.** The catalog vouched for a credential whenever its own records showed no revocation. It already doubted its versions, rules and fences in those same states.
- **Rule.** Where the store cannot know whether a credential was revoked, that credential waits.
- **Fix.** One flag, `Grant::unconfirmed`. A recovery stores it on the condition under which it fences all jobs, and `cairn credential confirm` clears it. While a starting catalog is not yet compared with the archive, `permit` and `vouch` set it on their copies. The nodes and the coordinator then answer only `status`, without runs. Everything else is "unavailable", not "refused", so a job goes on once the wait ends. That also keeps a revoked administrator from giving `recover --without-archive` itself.
- **Weighed.** Adding `Vouch` to `awaits_archive` is one line, but `status` would then say that no node answers, and hide the reason. Holding credentials only when no catalog at all is left would miss one stale disk beside a backup.
- **Tests.** `test_on_old_disks_credentials_wait_for_the_archive` and `test_after_a_recovery_from_a_backup_credentials_wait_for_the_owner`. `Site.CredentialsOfAnEarlierReleaseGoToTheArchiveToo` now expects the flag.
- **Cost.** After a restart of all nodes in an outage of the archive, only the owner reads by ID. A recovery takes one more command. `Grant` has a new last field.
- **Left.** `recover --without-archive` is the owner's word that the disks are current, and so it vouches for the credentials too.
- **What the first fix broke.** A second tester (a model) found that homes dropped a waiting job's reports, so after a lease its version was aborted and its run was free. Reports now pass, and the coordinator, which reads none before the comparison anyway, turns away those that still wait: `test_a_job_whose_credential_waits_for_the_archive_keeps_its_version`. The metrics had also gone dark for a waiting monitor, and its `status` showed no runs without saying why.
