# record-9: An MTU mismatch on the head left its chain sealed

Found by a model acting as a tester. Every proposal needed batches that only the head had, and was abandoned.

**Cause.** A source that could not supply the seal's extension stayed a reporter in every attempt.

**Fix.** The link tests of [record-12](record-12.md) find the faulty server. A server from which no planned member can fetch is not a
reporter, exactly as if it were silent. If a fetch fails for another cause, the proposal drops the whole reports of non-members, provided
that every seal is then final.

**Test.** `TestP5MemberThatLosesLargeFramesIsRemoved` and `TestP5ReporterThatSuppliesNoExtensionCountsAsSilent`. The script's append
succeeded after 5.4 s.

**Cost.** If the unreachable server is the only witness, the seal is provisional until its link works. A source that passes its seal and its
link tests, fails every fetch, and is a planned member or the only witness, still blocks the proposal.
