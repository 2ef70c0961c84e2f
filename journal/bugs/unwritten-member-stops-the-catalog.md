# A founder that died before its first write counted as a lost disk

- **Found by** the catalog's simulator (K40), and staged by a tester (a model): `unwritten-member-stops-the-catalog`.
- **How it showed.** After a restart of all with one disk lost and one member dead, the catalog waited for the dead one.
- **Cause.** The first election went on without a founder that had no first state. Nothing tells such a member from a wiped one, and two empty members do not both count.
- **Fix.** The first election waits for all founders, as the founding itself does.
- **Test.** `Races.NoCatalogServesBeforeEveryFounderHasItsFirstState`. It replaces the script, which needed the cluster to save without that founder.
- **Cost.** A founder that dies in that moment holds up the new cluster, as it would have a second earlier.
- **What is left.** A recovery may leave one seat without its first state, since it must work on three nodes. Until that node is up, it counts as one bad disk.
- **The model** lacks this wait. It allows every order that the code does and more, so what it proves still holds.
