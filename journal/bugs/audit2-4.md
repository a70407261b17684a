# audit2-4: idle HTTP followers took the memory of uploads and listings

- **Found by:** a model acting as a tester, in both of two runs. The control passed.
- **How it showed:** With 18 idle followers of frames, or 144 of new objects, another token's large upload and its listings got 429. A follower never ends, so no retry helped.
- **Cause:** Followers took their 16 or 2 MiB from the pool of large transfers without a ceiling.
- **Fix:** A follower starts only while that pool stays at most half full, or 7/16 if its client already holds 2 MiB. Otherwise the follower gets the 429.
- **Rejected:** A bounded pool of their own within that pool. Beside the three quarters that downloads may take, followers could then still fill it. A ceiling on the total leaves an eighth in any order of arrival.
- **Test:** `TestIdleFollowersLeaveMemoryForUploadsAndListings`, `TestSubscriptionsLeaveMemoryForDownloadsAndUploads`.
- **Cost:** A server admits 9 followers of frames instead of 18, and none while transfers use half of the pool. As before, followers count toward the ceilings of read-ahead, so they shrink the buffers of other transfers.
