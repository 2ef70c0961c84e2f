# What a second heir borrowed was not counted

- **Found by** a tester (a model): QU1, `du-forgets-what-a-second-heir-borrows`.
- **How it showed.** After `save --base`, a `rewind` and the deletion of the original, `du` said 8.5 MiB of 16, and a save passed the quota.
- **Cause.** A pruned base counted only for its first heir.
- **Fix.** Each lender counts with its largest loan.
- **Rejected.** The sum of the loans. Heirs of one base mostly borrow the same mesh, and it would count once for each.
- **Test.** `ArchiveQuota.CountsWhatALaterHeirOfAPrunedBaseBorrows`.
- **Left.** Heirs that borrow different parts of one lender count for too little, as records do not say which parts (`du-misses-what-two-heirs-borrow`).
  Two heirs of the same half and two of different halves have the same records, so any figure is wrong for one of them. Only a walk of their indexes at each prune would tell, which is a new task for the nodes.
