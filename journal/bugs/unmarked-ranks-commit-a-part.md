# Ranks that no launcher marks commit a part

- **Found by** reading the manual's caveats: [W18](../caveats.md).
- **How it shows.** Of two plain `put` commands for one version, the first commits alone, and the second is refused.
- **Why there is no fix.** The first process has the arguments and the variables of a job of one rank. Demanding `--ranks` of all would break every documented plain `put`.
- **Outcome.** It is a [stated limit](../../docs/reference/promises.md#what-nothing-can-tell).
