# client-13: A backlog stalled the client on a quadratic list

Found by a model acting as a tester. After a 20 s outage, up to 79,934 of 80,000 queued appends failed.

**Cause.** Every waiting call searched the poller's list of waiting calls ten times per second.

**Fix.** The list has an index, so adding and removing take constant time.

**Test.** `TestWatchingTakesConstantTimePerCall`. The old code handled 93,987 of its 300,000 calls in 20 s.

**Cost.** One map entry per waiting call.
