# input-1: records of another scope disabled a key

- **Found by** a model acting as a tester. After 1,000 appends with its digest under other prefixes, a key got a new receipt each time.
- **Cause.** The index returned the first 1,000 records of a digest, the prefix was compared afterwards, and the full page counted as proof of absence.
- **Fix.** `QueryRequest` carries the name, and the index filters by it before the limit, for keys, forwards, request IDs and frozen slots. A full page without a match, which an old peer can still return, proves nothing. The head's claims include the prefix.
- **Test.** `TestR4RecordsOfOtherPrefixesDoNotHideAKey`, `TestRequestSearchFiltersByNameBeforeItsLimit`, `TestFullPageOfOtherRecordsProvesNoAbsence`.
- **Cost.** None measured. The lookup still reads the foreign runs of that digest, so they slow that one key.

The head cannot validate a digest, because the key is not sent. Adding the prefix to the catalog's key would change the pack format.
