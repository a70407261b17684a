# trace-1: a nearly full log disk stalled its chain for a minute after each large append

- **Found by:** a model acting as a tester.
- **How it showed:** Another program left 300 KiB of headroom on the log disk of one member with an archive disk. Keyed appends of 4 KiB and 8 MiB waited 58 to 66 s.
- **Cause:** The ingest limit is the headroom per 2 s. The head lets a whole batch pass, and repaid its size at that rate, although the archiver had already moved it.
- **Fix:** The throttle's debt is at most 2 s of the current limit. A limit of 0 still stops all batches.
- **Test:** `TestThrottleBoundsTheDelayAfterALargeBatch`. In the tester's three cases the slowest append took 3.2 to 3.5 s, instead of 18 to 66 s.
- **Cost:** None measured.

## The chain still took one batch in 2 s

- **How it showed:** The slowest of 32 concurrent keyed appends of 8 MiB on two chains took 39 s, and 4 s without the fault.
- **Fix:** The member reports a [storage fault](../impaired-members.md), and stays out of the chain until it has space. Counting it as full would start a handover, which is permanent.
- **Test:** `TestP5MemberWhoseLogDisksAnotherProgramFillsIsRemoved`. In one run of the tester's script on a shared machine, the slowest append took 2.5 s.
- **Cost:** 2 copies meanwhile.
