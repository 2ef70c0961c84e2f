# A new mark hid the loss of another

- **Found by** a tester (a model): P29, `new-mark-hides-lost-mark`.
- **How it showed.** After all disks were put back, a `Store` got the version that it had marked unfit, once another client had pinned one.
- **Cause.** It compared a count of revisions, which any new one raises.
- **Fix.** The catalog lists the last 64 coordinators that have revised a version, each with the count at its start. Going back ends a term, so the client's count is compared within its own coordinator's stretch.
- **Test.** `test_the_marks_of_others_do_not_hide_the_loss_of_a_mark`.
- **Cost.** Up to 1 KiB in `ClusterRecord`. After 64 such terms, only the count is compared.
