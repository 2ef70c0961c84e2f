# One node's or one version's silence counted as an outage of the archive

- **Found by** a tester (a model): `one-node-clears-a-purged-version`, `one-bad-pack-is-a-lasting-outage`.
- **How it showed.** Writers evicted the last copies of purged versions while the archive answered. Either one node's link had just died, or an earlier version's objects gave 403.
- **Cause.** The [clearance](eviction-gives-up-on-its-look.md) took one look on one node for the archive. That node's silence cleared the version. The look that went on to notice an outage's end could be one that never ends.
- **Fix.** Silence counts only once others have met it. A look that is silent for 1 s starts on a second node, then on a third. Whenever no look has been answered for 0.5 s, nodes in turn probe the archive with a request that depends on no version.
  An outage is 3 s in which neither a look nor a probe is answered. Its end gives every look its time and tries anew.
- **Test.** `Clearances.*`, `test_partial_outage.py`.
- **Cost.** In an outage, up to two probes a second. An archive that takes over 1 s for a request gets each look up to three times.
- **Left open, and fixed later:** [a version whose own look has no answer](denied-version-is-evicted-unseen.md).
