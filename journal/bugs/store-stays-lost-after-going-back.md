# Open: a Store says `Lost` after the cluster has gone back past a recovery

- **Found by:** a tester (a model).
- **How it shows:** The cluster is recovered on empty folders from a backup that is older than its last recovery. A Store that stayed open gives `Lost`, and says to connect again, which cures it.
- **Cause:** The new catalog's number comes from the backup, so it repeats the last one's, or is lower. `check_reached` takes only a higher number as the operator's word that a loss is accepted.
- **Why it stays:** These were weighed, and none was built.

| Cure | Against it |
|---|---|
| Accept any other catalog | Disks that are put back to before a recovery look the same, and the Store would serve their older versions with no error |
| Take the number from the clock | It has 16 bits in each transaction's ID, which is stored |
| Send the founding's time with each mark | It trusts clocks. Terms repeat too, so the Store's map can outrank the new cluster's. It would have to drop that and its other state under running calls: a reconnection, which is a new feature |
