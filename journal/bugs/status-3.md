# status-3: `status` promised 2 copies on a chain that took no appends

- **Found by:** a model acting as a tester.
- **How it showed:** With only a server outside the epoch running, or a full chain of two, it said "new appends get 2 of 3 copies", and that the server "rejoins by itself".
- **Cause:** Both texts depended only on the number of members.
- **Fix:** The first needs a writable chain, and the second a member that answers.
- **Test:** `TestStatementsHoldInTheChainsState`.
- **Cost:** None.
- **Failed attempts:** None.
