# An agent of v0.6 let a waiver give up an earlier generation's data

- **Found by:** a model, acting as a tester.
- **How it showed:** With new servers and an old agent, the waiver after a restore gave up a log that only the earlier generation held.
- **Cause:** The servers took any agent's report of absence for a proof.
- **Fix:** The agent's result states that it follows R35 and R36. Without that, a report that lacks a suspected range is an error that says to upgrade the agent.
- **Test:** `TestAgentOfAnEarlierReleaseProvesNoAbsence`.
- **Cost:** Until the agent is upgraded, a range that every server has lost reads `unavailable`, cannot be declared lost, and counts as missing.
