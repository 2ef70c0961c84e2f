# Short attributes took forty times their bytes in the coordinator

- **Found by** a tester (a model): LM9, `small-attributes-swell-the-coordinator`.
- **How it showed.** 2,000 versions with 8 MB of attributes took 340 MiB, and more of them made a failover last 20 s.
- **Cause.** Each record held them in a `std::map`.
- **Fix.** A record keeps them as they are stored (`PackedAttributes`). No format changes. A limit on their number would have refused correct programs.
- **Test.** `Counts.ARecordKeepsItsAttributesInTheBytesThatTheirMapIsStoredIn`. It checks the bytes, and only the script measures memory.
