# names-5: a repeated key needed space on every member

- **Found by** a model acting as a tester. With one full member, 23 of 100 repeated keys stayed `unavailable`.
- **Cause.** The head answered a repeat only after every member had stored the batch.
- **Fix.** A member answers a fill with `no_space`. The receipt then counts the other members, if at least 2 hold the record.
- **Test.** `TestR4RetryOmitsTheCopyOfAFullMember`.
- **Cost.** None.

The fill of a repeat could still use the member's whole margin, and then its reserve. It now leaves three quarters of the margin, which is above
the level that releases the reserve (`TestR4RetryLeavesTheMarginOfAFullMember`). The cost: if the full member would be the record's second copy, the
repeat gets `unavailable` until a member has space.
