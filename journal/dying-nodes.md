# Nodes that die under a checkpoint

`bench/dying_nodes.py` kills nodes 35% into a checkpoint. It follows [the first design](placing-anew.md).
