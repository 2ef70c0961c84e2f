# Hundreds of unreadable versions stop their run's drain (open)

- **Found by** a developer (a model), by reading.
- **How it showed.** Behind 450 versions with 4 KiB of attributes, whose nodes are down, a sound one is not persisted.
- **Cause.** Each entry of the log repeats the records of all that have been passed, and those may take 2 MiB.
- **Why it stays.** Places that span several entries are a new format of the log. The drain goes on when the nodes return, or after `cairn recover`.
