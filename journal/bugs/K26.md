# K26: Two simulation seeds broke P5

Found by the simulation. Both seeds were traced on 785233b. Later code schedules them differently, so their passing there proves nothing.

## Seed 9100767: fixed

One client got no receipt for 17 s after the faults stopped, while another client had receipts.

**Cause.** Its connection to the head was dead, with a full socket buffer. Its calls had a timeout of 1 s, and no probe closed the
connection. The pool closes a connection on which calls are abandoned for 5 s, but a call that was canceled before it was sent has a
result, which restarted that period. Only the write timeout of 20 s ended the connection.

**Fix.** Such a call counts as abandoned. With only this change, the seed passes on 785233b.

**Test.** `TestSilentConnectionIsClosedAlthoughUnsentCallsAreCanceled`.

**Cost.** None measured.

## Seed 46155212: fixed

Retried appends got their receipts 16.1 to 16.5 s after the faults stopped. A retry's receipt needs every member to hold the original batch
(R4). One member lacked those batches, and its fetches from a server with a seek-limited archive disk repeatedly timed out after 3 s.
The receipts came when background repair had copied the packs.

**Fix.** A fill for a receipt waits up to 30 s for the last source that has the batch. Fills for an epoch change keep the short timeout.

**Test.** `TestP5RetryWaitsForTheOnlySlowSourceOfItsBatch`. The seed was not run again on 785233b.

**Cost.** If the only source hangs, a retry waits 30 s instead of 3 s before it gets `unavailable`.
