# A client with a short timeout never left a silent head

- **Found by:** the simulation, seed 100000084, in which both members of an epoch were destroyed (P5).
- **How it showed:** The chain took appends again, but a client with a timeout of 1 s kept failing in the old epoch.
- **Cause:** A client looked for a newer epoch only once a server had been silent for 1 s during one operation. The search ended with the operation, and the next one started again with the second member, which was silent too.
- **Fix:** An operation that times out on a silent server leaves the search running for 5 s. Only shortening the delay did not fix the seed.
- **Test:** `TestClientWithAShortTimeoutFindsTheEpochAfterASilentHead`.
- **Cost:** Such a client also connects to the other members of a chain whose head is merely slow.
