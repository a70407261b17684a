# record-7: after a rollback of the registry, a lagging server that starts first halts its chain

Open. `rebuild-registry` ends the halt, and loses no receipt.

- **Found by:** a model acting as a tester, on 785233b.
- **Cause:** The lagging server commits a one-member epoch under a number that the others have used. It cannot distinguish that from being the last survivor.
  The fork can also replace a published freeze (R19). The map shows that case, so a proposer could wait instead; that is not built.
- **Failed attempt:** A restarted process was forbidden to form a one-member epoch. The script then passed. But after a restart of a whole chain, the last
  intact server served no read until a second one ran, and `TestR16ReceiptOfALostEpochIsUnavailableOnALaggingServer` failed. That breaks R13 after an
  ordinary fault, for the sake of one that the manual forbids, so it was undone.
- **Design, not built:** Discard a branch of one-member epochs automatically.
  - A server whose own branch has only such epochs follows the registry.
  - A server with a writable branch overwrites such a branch in the registry, in one transaction that compares the latest entry. It first pads its history
    beyond that entry, so that a proposal in flight fails and clients replace their cached projection.
  - A halt ends only once the peer that caused it reports a compatible epoch, and must keep the seals that the process had promised before it.
  - Registry entries would no longer be write-once. A mistake there loses receipts, which the halt never does, and no tester had time left to check it.
- **Added chains:** A new chain waits for an epoch of every older one, so it does not start beside a halted chain. Seed 14017926 at 2207d63 fails for that reason.
