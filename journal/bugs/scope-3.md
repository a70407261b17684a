# scope-3: an older `admin` revived a superseded waiver scope

- **Found by:** a model acting as a tester. It was a regression of the fix of [migrate-5](migrate-5.md).
- **How it showed:** After a repeated waiver and `admin set-weight` of 785233b, an intact object read `data_lost`.
- **Cause:** That `admin` drops `waiver_version`, and the old scope had never been replaced ([scope-2](scope-2.md)).
- **Fix:** That of scope-2. From the code, a server that is down between the two commands needs the waiver once more.
- **Test:** `TestRepeatedWaiverOutlastsAMapWithoutItsVersion`. It fails without the fix. The tester's script passes.
- **Cost:** None.
- **Failed attempts:** None.
