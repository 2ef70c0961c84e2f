# Credentials

## The problem

One secret opened everything, and `client.toml` held it. So any user could read any run, send a node's messages, or
derive etcd's certificates. Scopes had to be checked on the data path, where a message names a transaction and no run,
and a round trip for each shard was out of the question.

## Options

These were reasoned, not built side by side.

| Question | Option | Verdict |
|---|---|---|
| Where the scope lives | Signed into the credential, with a list of the revoked | No lookup at first use. But a catalog that is lost forgets the list, and revoked credentials come back to life |
| | In the catalog, with only an ID and a key in the credential | Chosen. A lost catalog ends credentials, which is the safe direction. Run names do not cross the wire before the proof |
| The run of a segment | A hash of the run in the transaction's ID | Stored IDs lack it, and 48 random bits cannot spare enough |
| | A ticket from `open`, sent with each read | Every read grows, and a version on a base needs one for each ancestor |
| | The node asks the coordinator, and remembers | Chosen. A transaction never changes its run. One question for each node and version, and none for a credential that covers all runs |
| Another job's party | The credential's number in the ID's top bits | With 44 bits left, 100,000 parties collide in one version of 3,500 |
| | The node mixes the ID with a number that follows from the secret and the credential | Chosen. No state, no change to clients or the coordinator |

The owner's credential needs no catalog, because `status` and `recover` must work when there is none. The price is that it
cannot be revoked.

## What reading the code as a holder found

- A report could name another run's finished transaction, and was told its outcome, root and name. The check that the two
  agree came after the answer.
- A writer's segment table could name another run's pack, which the drain would have uploaded again, shorter.
- A client could put a "staged copy" of a committed segment of its own run, which nodes prefer to the archive.
- Without TLS, whoever bound a dead node's port could pass a client's proof on to a live node, and keep the connection.
  Proofs now cover the addresses.

## What failed

A reader whose credential was revoked waited out its 60 s timeout. Each shard's refusal became "too few shards can be
reached", which is retried. The test passed, as the message did end in "revoked"; its running time gave it away.

The error for a bad `tls` value quoted the value. The test that moves the secret to other keys found it there.

## The rules in full, as of 0.5.0

Nodes check each message, so a program that speaks the protocol itself gains nothing:

- A shard or a segment names its version. A node asks the coordinator once for that version's run, and remembers it.
- A credential's writers cannot name those of another credential. Jobs that share a credential trust each other.
- No credential can send what only nodes send, or pose as a node to other clients.
- A message that has not been classified is for administrators. The lists are in `src/node/auth/required_access.cpp` and
  `src/commit/ledger/permission.cpp`.

Revocation is immediate on the nodes that answer, for open connections too, and the holder's open versions abort. If a node
does not answer, `revoke` waits up to 30 s, after which that node no longer honours the credential. With a shorter `--timeout` it exits 6.
Expiry goes by each node's clock.

Revoking an administrator also revokes what it issued, and what those issued in turn, and names each. Your own credential and those that
you issued are spared. If the administrator is merely leaving, give `--keep-issued`. `list --json` shows each one's issuer.

The catalog holds the issued credentials, so while none serves, `status` and `recover` take the owner's. They [outlive the buffer](../docs/reference/promises.md#beyond-one-failure), as the archive has each one's name and rights. It has no key: those follow from the cluster's secret.
`revoke` succeeds only once the archive knows, and otherwise exits 6 with the revocation in force. Revoking your own credential does not wait for that.
