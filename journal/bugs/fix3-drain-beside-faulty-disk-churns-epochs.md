# A storage fault beside a drained server changed the epoch without end

- **Found by:** a model acting as a tester of [storage faults](../impaired-members.md), which had caused it.
- **How it showed:** One server was drained, and other files filled another's log disk. The chain made 14 epochs in 28 s.
- **Cause:** With one preferred server left, a plan took every usable one, the slow and the drained. Once all three were members, the other two removed the slow one, and the next plan admitted it again.
  By the code, a member that is slow for any other reason did the same.
- **Fix:** A plan takes a drained server before a slow one.
- **Test:** `TestDrainedServerReplacesAMemberWithAStorageFaultOnce`.
- **Cost:** The drained server is a member while the fault lasts, as it is while another server is down.
