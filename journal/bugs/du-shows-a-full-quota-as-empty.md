# `du` showed a full quota as empty

- **Found by** a tester (a model): QU1, QU3, `du-shows-a-full-quota-as-empty`.
- **How it showed.** A project's quota refused a member, and `cairn du` told that member that none of it was used.
- **Cause.** A quota's row summed only the runs that the credential may read. So did status and the metrics.
- **Fix.** The coordinator sums each quota that limits the caller over all its runs. The member learns that sum and the number of runs, but no name.
- **Test.** `test_a_member_sees_all_that_counts_against_the_projects_quota`.
