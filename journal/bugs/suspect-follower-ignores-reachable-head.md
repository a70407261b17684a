# follower-1: a follower ignored the only member that it reached

- **Found by:** a model acting as a tester.
- **How it showed:** A reader's packets to the middle and the tail were dropped. `cat --follow` printed a frame after 68 s, and a plain `cat` took 21 s.
- **Cause:** Only the last two members held a subscription's request. A read asked the head only once its call to the middle had ended.
- **Fix:** The head gets a request once the others have been quiet for 250 ms. If the tail is silent, a read does not wait for a late middle, and the next read skips it. See [the options](../follower-lag.md#a-follower-that-reaches-only-the-head).
- **Test:** `TestR33FollowerNeedsOnlyOneReachableMember`.
- **Cost:** An idle follower holds three connections per chain instead of two.
