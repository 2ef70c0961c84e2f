# What a write waits for

**The question, written before the runs.** On real hosts with the fast codec, the cores are idle for a third to a half of a stall. What do the ranks wait for then?
One machine cannot starve a host apart from its kernel, so 32 hosts of 4 cores trace every shard's offer, turn and sync, and each node's windows.
