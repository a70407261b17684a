# client-9: A read from a newly added chain was not retried

Found by a model acting as a tester. A 2 s pause of the known servers failed it after 0.8 s.

**Cause.** The search for a newer cluster map was one survey.

**Fix.** The survey repeats until the call's deadline, unless a majority denies the chain.

**Test.** `TestReadFromAnAddedChainOutlastsAPause`.

**Cost.** A file name with an unknown chain fails only at the deadline while most servers are down.
