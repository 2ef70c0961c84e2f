# A rank stayed at a home that did not take its keys

- **Found by** a tester (a model): `one-node-loses-large-packets`.
- **How it showed.** With one node getting only small packets, versions were aborted at their deadline.
- **Cause.** The rank's small reports were answered, so it never moved, and sent its keys to the same home for ever.
- **Fix.** A rank whose keys could not be delivered looks for another home.
- **Test.** `test_a_version_is_saved_beside_a_bad_link[mtu]`.
- **Cost.** The first commit there waits for that delivery to fail. Status does not name the node.
