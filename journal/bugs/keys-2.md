# keys-2: a request with an old map waited for the former owner of its slot

- **Found by:** a model acting as a tester. A gateway was idle during a handover, and the former owner then became read-only. 7 of its next 16 keyed appends and puts failed after 30 s.
- **Cause:** `callSlot` chose the owner once. Only a referral changed that, and a chain that is read-only or down sends none.
- **Fix:** A request that has been with a chain for 1 s and makes no progress moves to the owner, if the client has a newer map than the one that selected that chain. That owner looks the name or key up in the earlier ones, so the move cannot store a second record. This covers reads of manifests and comparisons too.
- **Test:** `TestRequestLeavesTheFormerOwnerOfItsSlot` and `TestRequestReturnsToAnOwnerWhoseMapWasOutdated`.
- **Failed attempt:** The first version moved only if the owner in the client's own map changed. In the script, a new client then waited for the former owner. The probable cause, which the second test reproduces, is a referral from a new owner that still had the old map.
- **Cost:** None measured. Such a request still takes at least 1 s.
