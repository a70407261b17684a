# rebuild-1: `rebuild-registry --lost` needs `--accept-data-loss` after the survivors' restart (open: no fix keeps the guard)

- **Found by:** a model acting as a tester.
- **How it showed:** A power loss destroyed the registry and server a. The intact b and c restarted, and the command refused a as a possible last copy.
- **Cause:** A complete copy is a process that the latest epoch names ([runbook-7](runbook-7.md)).
- **Attempt:** A rebuild counted a restarted member that lacks nothing. The script `operator_rebuild_lost_refused_after_restart` then passed.
- **Why it was not kept:** One old disk gives the same statuses. On real processes: copy b's directory in epoch 1, and kill c. a and b acknowledge an append in epoch 2. Stop a and b,
  put b's copy back, empty the registry, and start b and c. Both report epoch 1 and lack nothing. The prototype gave up a without a flag or a warning,
  said "keeps 2 complete copies", and the receipt could not be read. The released guard refuses, and a, which was only powered off, still has the blob.
- **Why no other evidence helps:** With a snapshot of b's device from the moment of c's stop, b and c are byte for byte what they are if all three had stopped then. Only a and the registry knew of epoch 2.
  So a command that passes the script also abandons a last copy without `--accept-data-loss`, which the runbook rules out. `declare-lost server` needs the flag after such a restart too.
- **Change:** The runbook now says that this case needs the flag.
- **Test:** The script is expected to fail. The case "rebuild with lost server beside restarted ones" of `TestPlansDescribeCopiesOrRefuse` keeps the guard.
