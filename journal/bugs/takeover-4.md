# takeover-4: a resumed run cannot get its marker on a full cluster (a cost of object-2's fix)

- **Found by:** a model acting as a tester.
- **How it showed:** A reserved run lacked only its marker. On a full cluster, `sync --marker` exited with 13 in 5 of 5 trials, and with 0 before the fix of object-2. It finished after `add-chain`.
  With a provisional seal on one of 2 chains (reply-1), 3 of 24 resumed runs finished, against 12 of 24 before, in one trial each. All finished once the server returned.
- **Cause:** `appendAttempt` needs new keyed appends in each pass that creates a name, and a full chain takes only small manifests and redirects. Before, a resumed pass only repeated existing keys.
- **Fix:** None. Those appends keep two runs from sharing a reservation, and `no_space` is permitted when every chain is full. The changelog lists the cost.
- **Test:** None, since no promise is broken.
- **Failed attempts:** None.
