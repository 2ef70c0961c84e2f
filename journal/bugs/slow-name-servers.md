# Slow name servers cut clients off

- **Found by:** a tester (a model), as N5, N6 and N8 (`first-name-server-down`, `one-name-stalls-all-lookups`,
  `silent-name-servers-outlast-timeout`).
- **How it showed:** With lookups of 5 s no node could be reached. One unanswered name held up all others, and the end
  of the process.
- **Cause:** A lookup belonged to one try at connecting, which had 2 s. All lookups shared one thread, which the loop
  joined.
- **Fix:** `NameLookups` runs one lookup at a time for each name, on a thread that nothing joins, and keeps each name's
  last addresses.
- **Test:** The first two of tests/system/test_hosts.py.
- **Cost:** A thread for each name while it is looked up. After a name's address changes, one try goes to the old one.
