# found-1: a follower never got an object that was restored behind its position

- **Found by:** a model acting as a tester, in 3 of 3 runs.
- **How it showed:** A follower passed a waived loss, and the segment returned from a backup. `ls` showed the object, but neither the running follower nor a resumed one printed it.
- **Cause:** A position was only a log offset, and the restored record lies before it.
- **Fix:** A listing names the waived intervals, and a position of version 2 [keeps them](../subscriptions.md#records-that-are-restored-behind-a-position) until they are restored.
- **Test:** `TestR33SubscriberGetsAnObjectThatIsRestoredBehindItsPosition`, `TestR33SubscriberGetsOnlyTheRestoredObjectsOfAPartialPack`.
- **Cost:** One listing for each such interval after each new epoch, and one for each restored name. v0.6 refuses a position that has such an interval.
