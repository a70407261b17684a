# keys-2: a request with an old map waited for the former owner of its slot

- **Found by:** a model acting as a tester. A gateway was idle during a handover, and the former owner then became read-only. 7 of its next 16 keyed appends and puts failed after 30 s.
- **Cause:** `callSlot` chose the owner once. Only a referral changed that, and a chain that is read-only or down sends none.
- **Fix:** A request that is 1 s old and makes no progress moves to the owner that a newer map names. That owner looks the name or key up in the earlier ones, so the move cannot store a second record. This covers reads of manifests and comparisons too.
- **Test:** `TestRequestLeavesTheFormerOwnerOfItsSlot`.
- **Cost:** None measured. Such a request still takes at least 1 s.
