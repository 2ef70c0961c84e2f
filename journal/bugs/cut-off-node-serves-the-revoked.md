# A node that was cut off served a revoked credential

- **Found by:** reading the manual, as K52.
- **How it showed:** After `revoke` had exited 0, that node still gave the holder its blocks.
- **Cause:** A node honours what it has heard of a credential for 30 s, and `revoke` only warned of that.
- **Fix:** `revoke` keeps telling the nodes until all have heard or 30 s have passed. A node counts those from when it asked,
  not from when the answer came.
- **Test:** `test_revoke_succeeds_only_when_no_node_honours_the_credential`.
- **Cost:** `revoke` takes 30 s while a node is down, as it cannot tell that from one that is cut off.
- **Left:** Expiry still goes by each node's clock.
