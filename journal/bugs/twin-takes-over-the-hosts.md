# A twin on the same hosts answered for a cluster

- **Found by** a tester (a model): `twin-takes-over-the-hosts`.
- **How it showed.** A client got "no such run" from a new cluster that had been given its cluster's hosts and secret.
- **Cause.** A client knew its cluster only by the list of nodes.
- **Fix.** `init` and `up` draw a name, and write it in both files. Issued files inherit it. A node's hello has its digest, and a client that has a name accepts no other. Nodes do not ask it of each other, as their folders name the cluster.
- **Test.** `test_a_twin_on_all_the_ports_answers_no_client`.
- **Cost.** Up to five bytes in a hello. Whoever runs `init` again, and carries the secret over to keep the clients' files, must carry the name over too.
- **What is left.** [Files with no name, and twins with a copy of it](twins-that-nothing-tells-apart.md).
