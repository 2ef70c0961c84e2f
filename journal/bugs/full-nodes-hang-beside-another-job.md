# Another job's small saves kept a version waiting at full nodes

- **Found by:** a tester (a model), as `full-nodes-hang-beside-another-job`.
- **How it showed:** A node was away for the first part of a large version, so the others filled up. Alone, the version was refused after 10 s. Beside a job that saved every 2 s it waited for an hour.
- **Cause:** Any unpersisted version counted as room that would return, and ended the count of those 10 s.
- **Fix:** For a version that full nodes hold back, later commits count only if they come to a segment together. Larger ones could not have passed it.
- **Tried:** Comparing the full nodes' pinned bytes with their bytes of open versions. Those are counted in different units, so it needed a margin.
  Counting only versions that were opened earlier needs the wall clock, which must decide nothing.
- **Test:** `Standstill.VersionsThatPassOneAtFullNodesDoNotKeepItWaiting`.
- **Cost:** None. The version is still refused, as its narrow stripes cannot be widened, and its size is not known when it begins. That is a known issue.
