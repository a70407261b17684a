# An HTTP follower did not flag a waived loss

- **Found by:** a model acting as a tester, in about a third of the requests on two chains.
- **How it showed:** `GET /v1/new-objects/` lacked the lost objects, and had no `X-Has-Unidentified-Loss`.
- **Cause:** The header was sent with the first line of any chain, and the waived chain answered later.
- **Fix:** A feed then has one line `{"has_unidentified_loss":true}`, before its next object or position.
- **Test:** `TestFeedReportsAWaivedLossThatFollowsItsHeader`.
- **Cost:** A consumer must expect that line after a waiver.
