# waiver-2: a waiver whose range had become intact covered a later loss

- **Found by:** a model acting as a tester.
- **How it showed:** A waived range was restored by a repeated `put` and archived, or its pack was repaired by an upgrade. After an index was lost in every copy, `get` answered `not_found`, and a `put` of other bytes succeeded.
- **Cause:** Only a pack with lost blocks got a scope, so the first later loss became the scope of the old waiver.
- **Fix:** A server records an empty scope for a waived pack that has no current one, once every server reports that pack as intact. Its own state does not suffice, because a rebuilt catalog lacks the known damage.
- **Test:** `TestWaiverOfARestoredPackDoesNotCoverALaterLoss` fails without it. The tester's script passed once by default, and once with `--upgrade`.
- **Cost:** One damage report from each peer per such pack, about once a second until all hold it. From the code, a waiver must be repeated if every catalog is rebuilt while no server has its scope.
- **Failed attempts:** None.
- **Remaining:** From the code, the waiver still covers a loss that precedes the record, for example while the range is in a segment or a server is down. That is listed with [migrate-5](migrate-5.md).
