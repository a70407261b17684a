# record-7: after a rollback of the registry, a lagging server that starts first halts its chain

Open for snapshots of the devices; a node [no longer resumes from restored files](../registry-stamp.md). `rebuild-registry` ends the halt, and loses no receipt.

- **Found by:** a model acting as a tester, on 785233b.
- **Cause:** The lagging server commits a one-member epoch under a number that the others have used. It cannot distinguish that from being the last survivor.
  The fork can also replace a published freeze (R19). The map shows that case, so a proposer could wait instead; that is not built.
- **First failed attempt:** A restarted process was forbidden to form a one-member epoch. The script then passed. But after a restart of a whole chain, the last
  intact server served no read until a second one ran, and `TestR16ReceiptOfALostEpochIsUnavailableOnALaggingServer` failed. That breaks R13 after an
  ordinary fault, for the sake of one that the manual forbids, so it was undone.
- **Second failed attempt:** A prototype, on the simulated registry only, discarded a branch of one-member epochs automatically.
  - A server whose own branch had only such epochs followed the registry. One with a writable branch padded it beyond the registry's latest entry,
    and overwrote the other branch in one transaction. A halt ended once every peer reported the registry's latest epoch.
  - In 300 seeds of `TestSeedsWithRollbacks` from 16110000, 245 forked, none stayed halted, and none broke an invariant.
    That is weak evidence: after a fork the simulation no longer checks R11, and it never combines a rollback with a replaced server.
  - `TestR16TwoLaggingServersStayHaltedAfterAFork` failed. During a replacement, two lagging servers removed their conflict and, after a restart, formed a
    writable epoch, although the other two held a receipt. If both branches have receipts, a rebuild must give up one. The halt prevents that here.
  - Hearing every server first would exclude that case. A complete fix also needs the rebuild's checks of absent disks, damaged projections and spares,
    and registry entries would no longer be write-once. That is not built.
- **Added chains:** A new chain waits for an epoch of every older one, so it does not start beside a halted chain. Seed 14017926 at 2207d63 fails for that reason.
- **A proposal in flight** could extend the other branch. That is [fixed](registry-parent.md).
- **Remedy:** Checked once on real processes, with 3 registry nodes and a chain that was added during the halt. The [rebuild](../../docs/runbook.md#rebuild-the-registry)
  took 2.6 s. Both chains then took appends, all 20 earlier receipts were read, and `verify` found no damage. `TestRebuildRecoversFromAForkedHistory` covers one chain.
