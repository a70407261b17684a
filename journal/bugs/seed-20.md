# seed-20: a repeated key waited 25 s for a repairing member

- **Found by:** seed 140000054 of `TestSeeds`, at the commit "Document that a rolling upgrade starts from 2f5e6884". Later commits give that seed another schedule.
- **How it showed:** A repeat of an acknowledged key succeeded 28.7 s after the last fault. A repeat waits until every member holds its batch (R4), and a repairing member restored that range only then.
- **Cause:** That member's source lost power with a pack fetch unanswered, and was back after 0.1 s. Only a failed heartbeat closed the other connections to a peer. Here no heartbeat failed,
  since another call can take the reset of the control connection. The fetch lasted its whole timeout of 30 s, as a print of its error in that seed confirmed.
- **Fix:** A heartbeat from a new incarnation also closes them, if no heartbeat has failed since the last answer. After a failure they are closed already, and the new ones may carry the fills of a seal.
- **Test:** `TestP5PackFetchEndsWhenItsSourceRestartsBetweenTwoHeartbeats`.
