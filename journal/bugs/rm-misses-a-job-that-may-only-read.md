# `rm` did not see a batch job whose credential may only read

- **Found by** a tester (a model): `rm-misses-a-job-with-a-read-credential`.
- **How it showed.** `rm --all` deleted a run that such a job had restored, while that job was in the queue.
- **Cause.** A reader left no note at all, so that it could not change what a writer may save.
- **Fix.** It leaves the note that only `rm` reads. Readers' notes have no token, and a limit of their own, so they push out no writer's.
- **Tests.** `test_the_jobs_credential_need_only_allow_reading`, `Line.ReadersPushOutNoWritersRead`.
- **Cost.** A catalog write for each such job and run, of a list that can now be twice as long. A reader can delay the run's deletion by naming a queued job, as it could by restoring.
