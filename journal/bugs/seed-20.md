# seed-20: a repeated key waited 25 s for a repairing member

Open.

- **Found by:** seed 140000054 of `TestSeeds`, at the commit "Document that a rolling upgrade starts from 2f5e6884". Later commits give that seed another schedule.
- **How it showed:** A repeat of an acknowledged key succeeded 28.7 s after the last fault. A repeat waits until every member holds its batch (R4), and a repairing member restored that range only then.
- **Likely cause:** That member's repair was silent for 30.0 s, which is `packTimeout`, from about the time at which one of its sources restarted. A fetch on a connection without a peer would explain that. It was not confirmed.
- **Idea:** End the calls to a peer when its heartbeat shows a new incarnation.
