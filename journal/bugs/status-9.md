# status-9: `status` gave wrong or no advice in three states

- **Found by:** a model acting as a tester.
- **How it showed:** It said to start a replaced server, gave no action after a loss without a spare, and said that other chains take the data of a full cluster.
- **Cause:** The advice ignored the retiring state of a server that is down, and the other two cases had no condition.
- **Fix:** A replaced server must start only if its chain cannot write. A chain with fewer than 3 servers names `add-spare`. The third text states its condition.
- **Test:** `TestStatementsHoldInTheChainsState`.
- **Cost:** None.
- **Failed attempts:** None.
