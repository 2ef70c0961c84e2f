# The mark of an unpersisted version gave no warning in an outage

- **Found by** a tester (a model).
- **How it showed.** After the disks were put back, the version was fit again.
- **Cause.** Such a mark was thought to die only with its version.
- **Fix.** The bulletin names marked versions too, and a mark waits for it, or warns.
- **Tests.** `test_nor_is_the_mark_of_an_unpersisted_version`.

**A regression.** Each such mark now waited 2 s in an outage, and a script with 1,000 of them did not end. After one wait in vain, a client now warns at once for 10 s. The test is `test_a_loop_of_marks_does_not_wait_for_each`.
