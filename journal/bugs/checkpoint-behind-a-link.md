# `save` left out a checkpoint that lay behind a link

- **Found by** a tester (a model): `save-of-link-to-scratch`.
- **Showed** as a warning, exit 0, and a version with only the link.
- **Cause:** a link that left the folder drew only a warning.
- **Fix:** it is refused, unless `--keep-link` names it.
- **Test:** `test_all_or_nothing.py::test_a_link_to_data_outside_is_refused_until_it_is_meant`.
- **Cost:** scripts that mean such a link need the flag.
- **Design, and what was rejected:** [all-or-nothing.md](../all-or-nothing.md).
