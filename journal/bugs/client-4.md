# client-4: a follower slept for four times an outage

- **Found by** a model acting as a tester. After a pause of 10 s, `cat --follow` printed a new blob 37 s late.
- **Cause.** The idle pause was four times the last scan's duration, which included the wait for a chain.
- **Fix.** The pause follows the shorter of the last two scans, and is at most 5 s.
- **Test.** `TestFollowPollsSoonAfterAnOutage` in client.
- **Cost.** A follower whose scans take over 1.25 s spends more than a fifth of its time scanning.
- **Failed attempts.** None.
