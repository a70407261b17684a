# fence-3: Two hung registry nodes and a round trip of 0.35 s failed every call

Found by a model acting as a tester. With two of five nodes cut off from their peers, no append succeeded for 60 s. 785233b was affected too.

**Cause.** Attempts started at 0, 0.6 and 1.2 s, so the first working node had 0.3 s. Every call repeated that order.

**Fix and cost.** Those of [fence-2](fence-2.md).

**Test.** `TestSlowNodeIsReachedAfterTwoHungNodes`. The tester's script got an append after 2.5 and 4.7 s.
