# A version that had been surveyed ignored a lost disk

- **Found by** a tester (a model): B2, CO14, `surveyed-version-ignores-a-lost-disk`.
- **How it showed.** A node lost a disk while a finished version waited for its base's repair. The version was acknowledged 20 s later with no shard to spare.
- **Cause.** Only one survey was awaited, so that a disk which goes on rotting could not hold a commit up. That also excused all later damage, for any time.
- **Fix.** A survey is forgotten when a disk is lost, which shows as damage that comes with a smaller capacity. Other damage has it repeated while the version waits for what it borrows anyway.
- **Test.** `Margin.ADiskThatIsLostAfterTheSurveyHasItRepeated` and `Loans.DamageDuringTheWaitForThemHasTheSurveyRepeated`.
