# fill-1: a hung read on a member's only log disk blocked a repeated append

- **Found by:** a model acting as a tester, with a FUSE filesystem.
- **How it showed:** The disk was `failed`, but its server stayed a member. A repeated keyed append never returned if that was the head, and took 35 s otherwise.
- **Cause:** A repeat reads the original back on every member. The heartbeat described only writes. That read-back also bypasses the disk's queue, so on a server with one disk nothing timed it.
- **Fix:** The disk's monitor times it, and a hung last log disk is a [storage fault](../impaired-members.md). The member is removed, and the retry goes to the next epoch.
- **Test:** `TestP5MemberWithAHungReadOnItsOnlyLogDiskIsRemoved`, for each role. The tester's script gets the receipt after 0.1 s, for the head and the middle member.
- **Cost:** The repeat that starts the hang waits 10 to 15 s for its detection.
- **Failed attempt:** The heartbeat's field alone removed only a head, whose comparison of the payload uses the queue.
