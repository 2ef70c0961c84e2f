# One cut link stopped every large index

- **Found by** a tester (a model): C6, `one-cut-link-stops-large-indexes`.
- **How it showed.** While two nodes could not reach each other, every version with many keys was aborted.
- **Cause.** Each builder of a range reads from every home, and each try dealt the ranges to all nodes again.
- **Fix.** The leader, which has just reached every home, builds a range itself if its builder could not. It uses the second half of the build's nonces.
- **Test.** `test_a_version_is_saved_beside_a_bad_link[cut]`.
- **Cost.** Such a commit takes longer. Status does not name the link.
