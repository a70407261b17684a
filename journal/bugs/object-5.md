# object-5: the README's tests exceeded Go's default timeout on few cores

- **Found by:** a model acting as a tester.
- **How it showed:** On 4 cores of a busy machine, the simulation package ended with "test timed out after 10m0s", in 2 of 2 runs.
- **Cause:** Its seeds need that much processor time, and `go test` allows 10 minutes per package by default.
- **Fix:** The documented commands and CI pass `-timeout=60m`. The tests' own limits are unchanged.
- **Test:** None. The README's command was run on 2 cores ([final checks](../final-checks.md)).
- **Cost:** A test that hangs takes longer to fail.
- **Failed attempts:** None.
