# `up` deleted a node that lay inside a retired node's folder

- **Found by:** a tester (a model), on the work for 0.4.0.
- **How it showed:** After `add --folder DIR/node-4`, with node 4 retired, `up` removed that folder with the new node's
  data.
- **Cause:** It removed each retired node's folder whole.
- **Fix:** It leaves one in which a present node stores anything.
- **Test:** tests/system/test_member_files.py.
- **Cost:** None.
