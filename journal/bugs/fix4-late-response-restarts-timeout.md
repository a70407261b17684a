# One late response restarted the timeout of a lost connection

- **Found by:** a model acting as a tester, in the [changes for keyed backlogs](../keyed-backlog.md). It was never released.
- **How it showed:** A firewall forgot all connections of a client but one. A keyed append then took 15.1 s, against 12 s before.
- **Cause:** The first response after 10 s counted as the end of a cut, which gave the lost connection 5 s more. A poll no longer closed it meanwhile.
- **Fix:** After 12 s of silence, a connection is replaced if it is still unacknowledged 1.5 s after another server's response.
- **Test:** `TestLateResponseDoesNotRestartTheTimeoutOfALostConnection`.
- **Cost:** A head that drops packets after a cut may get more new connections. The runs on separate machines lack this rule.
