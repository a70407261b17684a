# ci-9: a test of a disk's loss judged a later write of the identities

- **Found by:** a model that repeated the tests on busy processors.
- **How it showed:** `TestLostDiskIsListedUntilTheIdentitiesAreWritten` failed in 3 of 6,000 runs.
- **Cause:** If the lost disk held the catalog, its rebuild wrote the identities again in the background. That write could come between the return of `DeclareDisksLost` and the assertion about the last write. With a wait for background tasks there, 63 of 100 runs failed.
- **Fix:** The test holds the rebuild until after that assertion, which is unchanged.
- **Test:** It passed 8,000 runs. It fails in 100 of 100 if the loss shows at once.
- **Cost:** None.
- **Failed attempts:** None.
