# Whose folder, disk or port it is

[Folders already named their cluster](wrong-disks.md). They did not name their node, and a port named nothing.

## A port

| Option | Verdict |
|---|---|
| An ID from `init` in both files | The client files of 0.3.0 have none. A file that is made from another's copies it along with the secret. [Added later](bugs/twin-takes-over-the-hosts.md), beside the list |
| The `founding` | A client learns it from whoever answers first, and each recovery changes it |
| **The list of nodes** | Chosen. Every file has one, numbers and addresses never change, and two clusters cannot both have most of it |

Lists need not be equal, since a client may know hosts by other names. So two lists are one cluster's if most addresses agree, or none.
The first version refused all in between, and so refused right files. One node cannot tell those from a twin, but the rest of the client's list can: such a node passes once most
listed nodes have shown a list like its own. That is why the client judges. Passing it when the others are merely silent would let a twin answer while the real cluster is down.
What remains: a twin with the same secret passes if the client knows every host by another name, or if it has most of the listed
hosts under the same numbers. Nothing in an old file could tell those apart. The cost is up to 320 bytes in each node's hello.

A refusal is turned into "unavailable" in one place, `Links`, so no caller has to know. At the first one it greets all other nodes, so a wrong secret is still reported at once.

## A disk

A bare mount point and a new disk look the same, and a node with a new disk must rebuild itself unasked. So the node starts, and the one step that
cannot be undone, `recover`, is refused. The folder remembers its disks by a random ID, so that paths may change. If the `folder` itself is not mounted, [the other nodes and the archive remember](bugs/three-late-folders.md).

A node cannot load a disk while it runs, so it starts again within its process when a missing one appears.

## The rules in full, as of 0.5.0

A node's hello has its number, the CRC32C of each of the first 64 addresses in its configuration, the numbers under which its address has retired, and the CRC32C of its `cluster` name. After step 4 the
client compares those with its own configuration, as far as both lists go. It ends the connection as refused if:

- It has a `cluster` name, and the node has another or none.
- It wanted another number, other than such a retired one.
- The node has one of its addresses only under another number.
- Some addresses are the same, but no more than differ. That may be another cluster, which has taken over hosts, or the client may have other names for them.
  So the node passes once most of the client's nodes have shown a list like this node's.

A client that knows every host by another name thus checks the number and the cluster's name alone.

A node that refuses a handshake, for any reason, counts as down. A client is refused once it has tried every node, none has accepted it, and most have refused.

A wrong, expired or revoked credential, missing TLS or another protocol version earns a goodbye with the code `Refused`, and calls fail with that code.
Every version keeps the header, the goodbye and the hello's two fields, so the message can name both versions.
