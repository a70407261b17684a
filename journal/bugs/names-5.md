# names-5: a repeated key needed space on every member

- **Found by** a model acting as a tester. With one full member, 23 of 100 repeated keys stayed `unavailable`.
- **Cause.** The head answered a repeat only after every member had stored the batch.
- **Fix.** A member answers a fill with `no_space`. The receipt then counts the other members, if at least 2 hold the record.
- **Test.** `TestR4RetryOmitsTheCopyOfAFullMember`.
- **Cost.** None.

What remains: the fill of a repeat can still write into the member's reserve.
