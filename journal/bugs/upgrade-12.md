# upgrade-12: a rolling upgrade of a full chain failed the old clients

- **Found by:** a model acting as a tester. After the last host was upgraded, 11 of 20 keyed appends and puts of a 40110fd client got `invalid argument`.
- **Cause:** The first handover waited for older servers but not for older clients, which it shuts out.
- **Fix:** A server remembers for a day that a client without the handover asked for the topology, and says so in its status. The first handover waits for that, unless the chain is exhausted, when those clients fail anyway, or an operator has given it weight 0.
- **Test:** The cases with older clients in `TestCoordinatorPlansAHandover`, and `TestStatusReportsOnlyClientsThatFollowNoHandover`. In the script, no write failed.
- **Cost:** One optional status field. Until the handover, keyed appends on the full chain need a forward. A server forgets at a restart, so an old client that is idle during the whole upgrade is not noticed, and must still be upgraded before a chain fills. Old servers keep no record of their clients. In `upgrade_idle_old_client_fails_after_handover.py`, 11 of 20 keyed appends failed, and none in its control.
- **Prototype for the remainder, which passes the script but was not landed:** A server that starts with a history assumes that an old client has just used it. In one run each, none of the 20 appends failed, against 11 without it. The handover tests of the rules and the simulation passed. By the code, it only moves the failure to clients that are idle for over a day, and any restart would defer a full chain's first handover for a day, also in a cluster without old clients. A version that does so only after an upgrade was not built.

**Closed.** It needs a program from before 2f5e6884, which is [no longer supported](../release-versions.md). Its script is in commit 2f5e6884.
