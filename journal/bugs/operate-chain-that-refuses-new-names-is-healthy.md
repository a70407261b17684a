# A chain that refused every new name was called healthy

- **Found by:** a model that tested the operator's tools.
- **How it showed:** After `declare-lost range` without a waiver, or an upgrade with a waiver of v0.5, new names, keys and listings failed, and no alert fired.
- **Cause:** The alarm existed only in the client, and only for ranges that once had a waiver.
- **Fix:** The server raises it, so `chainstore_alarms` counts it, and the client's copy is deleted. While a server has an unwaived loss, it asks its peers once a second whether one can prove absence.
- **Rejected:** An alarm for each server's own loss would be permanent and without a remedy if a peer knows the records. A flag in the heartbeat would compute digests on the path that detects failures.
- **Cost:** The alarm appears up to 1 s late, and servers of v0.6 do not raise it.
- **Test:** `TestLossWithoutAWaiverRaisesAnAlarm`.
