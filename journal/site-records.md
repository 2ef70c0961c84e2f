# Who did what, and what outlives the buffer

## The problem

A second credential unpinned and pruned versions, and nothing said who. After the loss of the buffer, every rule was gone and every user needed a new credential.

## The log

| Option | Cost |
|---|---|
| One stored entry for each event | Two more keys for each checkpoint under a rule. At one every 15 minutes, a bound of 1,000 forgets a mark in five days |
| Saves and a rule's prunes in the versions' records, and a ring for the rest | Built. A checkpoint writes no further key, and its record has three more names. Only rank 0 looks up and sends its user |

Each lone `put` has a new token, and so changes the owner. A take-over is logged only if it was asked for, or aborts a version.

## The archive

| Option | Why not |
|---|---|
| One object, replaced at each change | A paused node's late write brings a revoked credential back, and nothing shows it |
| A field of the log for each kind, as fences have | Four copies of the same logic |
| The catalog's own keys, in the log | Built. The log already has fencing, an audit and mending, and the ledger's loader reads them back |

A late copy of an entry can land after a newer one, so the place in the log cannot decide. Each change has an edition.
A gap may hide a revocation or the end of a rule, so those from before one end, as all did before. A mend repeats every key.

I had taken a key's edition and its value for one write. The simulator cut one between them, in 1 seed of 6,000, and the empty value then stopped every recovery.

A revocation that the archive lacks dies with the buffer, so `revoke` waits for it. `set_retention` does not, as a job would then fail at its start in an outage.
Instead, a rule from the log spares versions that only the nodes' notes prove. Any that the log has came with the rule of its time.
