# A small run's first version waits for a large run's drain (open)

- **How it shows.** In a buffer that a large run has filled, a first version of over a 64th of the room waits for one drain. `first-small-version-waits-for-the-drain`.
- **Cause.** Room is kept only for runs that the store has heard of, and unpersisted versions cannot give theirs back.
- **Why it stays.** The only cure is [a standing reserve](../sharing.md#room-for-a-newcomer-open), which is a feature, and takes room from every lone run.
