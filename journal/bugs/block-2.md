# block-2: a repeated keyed append in a pack with a lost end was `unavailable`

- **Found by:** a model acting as a tester.
- **How it showed:** A pack had lost its end on every server. After an epoch change, the repeat of an intact, readable keyed append in it got `unavailable`.
- **Cause:** A member confirmed its copy of a record only through the batch table, which is at the end of the file.
- **Fix:** If that fails in a damaged batch, the member finds the record through the runs, and verifies its index and payload on the device.
- **Test:** `TestRepeatedKeyIsConfirmedInAPackWithALostEnd`.
- **Cost:** Such a repeat reads the runs that may have a record in its batch.
- **Failed attempts:** None.
