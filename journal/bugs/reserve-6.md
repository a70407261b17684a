# reserve-6: each pass over an unfinished run enlarged its reservation

- **Found by:** a model acting as a tester. No release had it.
- **How it showed:** A link failed every pass of `sync --marker`. Pass 300 took 0.68 s instead of 0.05 s, and the reservation had 13,549 bytes instead of 23.
- **Cause:** Since the fix of object-2, every pass appended an attempt, and repeated the appends of all earlier ones.
- **Fix:** A pass appends its attempt only before its first upload to a name that does not exist. Only such an upload can merge two runs.
- **Test:** `TestSync/repeated_pass_appends_nothing` in test/cli. It fails without the fix. The tester's scripts for this bug and for object-2 passed.
- **Cost:** One more lookup per file in the naming pass of an unfinished run. A pass that begins such an upload and fails, as on a full chain, still adds two small blobs, and two repeated appends to each later attempt.
- **Failed attempts:** None. Skipping the check for an unchanged marker time was rejected on paper: it would miss a takeover from another state file.
