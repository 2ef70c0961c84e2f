# A node at its limit of threads died

- **Found by:** a tester (a model), as G6.
- **How it showed:** With 100 threads each, nodes aborted during `cairn stage`.
- **Cause:** Pools started their threads when first needed. One pool took all that were left, and the next threw where nobody
  could catch it.
- **Fix:** Each pool starts one thread at once and keeps it. Further threads are extras (`Staff`): after a start fails, eight
  of the process's extras end, so that short needs such as name lookups get one, and from then on idle extras end too. A node
  first tries the threads and the address space that it needs, and exits 1 if they are lacking.
- **Test:** The three tests of nodes in tests/system/test_host_limits.py.
- **Cost:** An idle node has about 30 more threads, all asleep. It refuses to start with fewer than about 80.
- **Tried:** Making a job wait until a thread can start. Pools wait for each other, so the outer one can take all threads and
  leave the inner none.
- **Later:** Three threads had been added without the trial's count, which is now 63. A node that lacked just those exited 1 a moment later, so no test tells the two apart.
