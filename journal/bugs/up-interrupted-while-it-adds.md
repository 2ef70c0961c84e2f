# An interrupted `up --nodes` could not be finished

- **Found by:** a tester (a model), as O13 (`up-interrupted-while-it-adds`).
- **How it showed:** Every later `up` waited for a node that was in no file.
- **Cause:** The catalog had taken the node, and the draft with its entry was never renamed.
- **Fix:** Catching up with the catalog also takes a draft that adds just the node which the catalog has next. `up` does
  that as soon as it sees such a node.
- **Test:** tests/system/test_member_files.py.
- **Cost:** None.
