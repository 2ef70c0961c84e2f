# Clients that stall

## The problem

A node lets one or two shards onto its link at a time, and a turn that is not used lapses after 200 ms. So each frozen
client in the line cost everyone behind it that long. A sender that trickled never lost its turn or its memory at all.
`bench/fairness.cpp` times eight shards on loopback beside 100 such connections. Three runs each, on a busy machine:

| Beside | Before, s | After, s |
|---|---|---|
| Frozen writers | 22.3, 24.1, 21.2 | 0.51, 0.51, 0.51 |
| Frozen readers | 21.3, 21.3, 21.3 | 0.46, 0.46, 0.51 |
| Writers that show life but send nothing | 23.9, 23.9, 23.3 | 0.31, 0.31, 0.21 |

Frozen readers were known to hold memory. That they held the outgoing link just as long was not.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| A shorter patience | Still a cost for each frozen client, and a lost packet would end a turn |
| Hosts take turns | A frozen turn lasts 200 ms and a live one a few, so half of the turns is nearly all of the time |
| Widen the window with each lapse | Ends in a few rounds, but overloaded writers also lapse. They would then flood the link and lose the heartbeats, which the window exists to prevent |
| After a lapse, ask all who wait for a sign of life | Chosen. It costs nothing until a turn is wasted, and never widens the window |
| A separate line for a client that wasted a turn | Chosen too, for those who answer and still send nothing |

A waiting writer has sent a header and owes the body, so it cannot send another message. Its sign of life is the body's next
byte. A nudged waiter keeps its place for 100 ms: passing over all at once would empty the line and shuffle it.

A reader counts as stopped by the bytes that TCP has delivered, not by how long its confirmation takes. An 8 MiB reply on a
shared link can rightly take seconds.

The nudges first came with the first lapse, which is what the table shows. But a writer that is short of CPU, or has lost one packet,
is 200 to 600 ms late, and [thousands were nudged for it](window-distance.md). They now come after 800 ms, so a frozen crowd costs
1.0 s in place of 0.5.

## Memory

Budgets and thread pools were first come, first served, so one client's thousand reads stood before everyone's next. They now
serve clients in turn, and one client gets at most three quarters of a budget. Nodes are exempt.

Calls over a connection's bound fail instead of being left unread. Confirmations share the connection, so leaving it unread
would stop the very replies that make room.

## The rules in full, as of 0.5.0

| A client | Then |
|---|---|
| Freezes while it waits for a node's link | 800 ms into the first wasted turn, the node asks all who wait for a sign of life, and passes over the silent |
| Wastes turns, or trickles | Its turns hold up nobody else for the next 2 s |
| Stops while it holds memory that others need | After 1 s, its connection or its unsent replies fail, and it tries again when it wakes |
| Floods | It gets at most three quarters of each memory budget and of the descriptors, and takes turns with others in every queue for disk or archive reads |
| Has no credential | It is closed after 30 s. When strangers hold an eighth of the descriptors, the oldest is closed at once |

`build/bin/net_bench` times eight shards of 512 KiB on loopback beside 100 such connections. Three runs on a busy machine, as of commit 244281d:

| Beside | Seconds |
|---|---|
| Frozen writers | 1.01 each time |
| Frozen readers | 1.02 to 1.11 |
| Writers that show life but send nothing | 0.30 to 0.31 |
