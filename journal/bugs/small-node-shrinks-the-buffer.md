# A small node shrank the buffer when only three large ones were there

- **Found by:** a tester (a model), in the fix for [unequal nodes](unequal-nodes.md)
  (`one-nearly-full-disk-shrinks-the-buffer`, `small-node-stops-saves-when-one-dies`, `pause-fills-small-nodes-and-aborts`).
- **How it showed:** Versions were refused when one of four nodes had a nearly full file system. Beside idle small nodes,
  the death of one of four large ones stopped all saves, and its pause aborted a version.
- **Cause:** Small nodes were left out only if four domains remained, though writers need just three.
- **Fix:** They are left out if three remain, and hold more without them.
- **Test:** The last two in `tests/system/test_unequal_nodes.py`.
- **Cost:** Of four nodes, one with under half the others' size is idle, and stripes on the three take three times
  their data. If one of the three is then away, the buffer is as small as the fourth makes it.
- **Tried:** Telling a full file system from a small `capacity` was rejected on paper: the coordinator hears only one size.
