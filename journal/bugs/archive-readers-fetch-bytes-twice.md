# Open: loops of `get` on an archive alone fetch nearly twice their bytes

- **Found by:** a tester (a model). The values are right.
- **Cause:** A loop does not say where it ends. `Trails::lead_of` reads ahead as much as the loop has read, or eight times that from a writer's start. With no node to share them, bytes beyond a reader's share are wasted.
- **Why it stays:** A shorter lead costs [round trips to a distant archive](../loops-of-gets.md). To choose between the two is work on speed, and nothing was built.
