# A storage fault made the epoch alternate beside a server of v0.6

- **Found by:** a model acting as a tester of [storage faults](../impaired-members.md).
- **How it showed:** A new server removed the faulty one, and the one of v0.6 admitted it again: 7 epochs in 45 s.
- **Cause:** v0.6 ignores `storage_fault`, so the probation ran there.
- **Fix:** A server that stays out for a fault reports no valid test write.
- **Test:** `TestServerThatStaysOutForAStorageFaultReportsNoValidProbe`.
- **Cost:** None.
- **Remaining:** By the code, a faulty head whose peers both run v0.6 stays, and starts no handover for its own space until one of them is upgraded.
