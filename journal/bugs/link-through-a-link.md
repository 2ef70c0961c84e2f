# `save` resolved the links that an absolute link passed through

- **Found by** a tester (a model), by hand.
- **Showed** as `DIR/cur/f` coming back as `s1/f`, which no longer followed `cur`.
- **Cause:** all of the path but its last name was resolved.
- **Fix:** only the part that leads into DIR is.
- **Test:** `test_exact_input.py::test_a_link_through_a_link_goes_on_following_it`.
- **Cost:** none.
