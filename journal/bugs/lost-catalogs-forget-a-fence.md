# The loss of every catalog forgot a fence

- **Found by** reading what [the first fix](recover-forgets-fences-and-marks.md) left: `lost-catalogs-forget-a-fence`.
- **How it showed.** A job took a run over and had saved nothing when every disk was lost. After `recover`, the old job saved again.
- **Cause.** A founding worked fences out from versions alone.
- **Fix.** The log's next entry carries new fences and their runs' owners, and the one after it repeats them, so one lost entry forgets none. A mend repeats all.
  If no entry comes in 5 s, or in 60 s while a version is on its way, one is made. A catalog that meets a fence which it lacks is behind, and halts.
- **Test.** `test_lost_fences.py`.
- **Cost.** A write of the catalog for each fence, and at most one more entry. New fields in `LogPayload`, `ClusterRecord` and a task's result, and the key `logged-fence/`. After an upgrade, all fences are logged, 128 an entry.
- **Weighed and not built.** A claim that waits for the archive: no job could then take a run over in an outage. So a fence is like a commit, and is in the archive only a little later.
