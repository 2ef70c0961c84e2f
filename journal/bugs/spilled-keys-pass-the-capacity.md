# Spilled keys do not count towards a node's capacity (open)

- **Found by** a tester (a model): `spilled-keys-pass-the-capacity`.
- **How it shows.** A node of 8 MiB keeps over 16 MiB of one rank's keys in temporary files.
- **Cause.** A rank is granted room for its keys in the index, which is spread over all nodes. Until the build they all lie at its one home.
- **Not fixed.** A home that refused them would abort versions whose index fits. One that kept them in memory would pass `node_memory`, as it does on a full disk. The cure is to spread a rank's keys over several homes, which is a new protocol.
