# record-9: An MTU mismatch on the head left its chain sealed

Found by a model acting as a tester. Every proposal needed batches that only the head had, and was abandoned.

**Cause.** A source that could not supply the seal's extension stayed a reporter in every attempt.

**Fix.** The link tests of [record-12](record-12.md) find the faulty server. A server from which no planned member can fetch is not a
reporter, exactly as if it were silent.

**Test.** `TestP5MemberThatLosesLargeFramesIsRemoved` and `TestP5ReporterThatSuppliesNoExtensionCountsAsSilent`. The script's append
succeeded after 5.4 s.

**Second fix.** A planned member or the only witness still blocked every proposal if it passed its link tests and failed every fetch.

- After a failed copy, the seal ends with the log of a witness that lacks the batches. That replaces the omission of the non-members' reports.
- A server remembers the range that a peer offered and did not supply. Its link tests repeat that fill, and fail with it, until the seal is final or the peer restarts.
- The failure also closes a silent repair connection. Fills that wait for a failing one share its result.

`TestP5SealOmitsABatchThatAWitnessCannotFetch` and `TestP5OnlyWitnessThatSuppliesNoExtensionStaysPending` show it. With real processes, a firewall dropped
the fetch requests to the head while the other two restarted. An append had failed after 30 s, and now succeeded after 12.5 s in one run.

**Cost.** If the unreachable server is the only witness, the seal is provisional until its link works. A restart forgets the failure, which can cost one more epoch.

**Rejected, not built.** Omitting the source's report within one proposal. It would pass probation, and each admission would seal the working epoch in vain.
