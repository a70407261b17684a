# `mirror wait` confirmed a blob of a rolled-back cluster

- **Found by:** a model, acting as a tester.
- **How it showed:** A cluster was started from copies of its directories while its agent ran. Until the agent's next poll, `mirror wait` confirmed blobs that were never uploaded.
- **Cause:** A server rejected only a report whose epoch contradicted its history. A higher epoch of the lost branch was merely unknown, and its number covered every log.
- **Fix:** A report counts only if the server's history contains its epoch (R34). For servers of v0.6, the agent also withdraws its coverage as soon as a poll fails.
- **Test:** `TestIsMirrored`, `TestPollDetectsARollback`.
- **Cost:** A server that has not learned the agent's latest epoch shows an unknown lag.
