# epochs-2: a server was readmitted while its log write still hung

- **Found by:** a model, in the simulation.
- **How it showed:** The server passed probation 2 s after its removal, and stalled appends again. If another member stopped, it was admitted at once.
- **Cause:** Outside an epoch, its heartbeat described only test writes. Those start with the removal, and can succeed on another file or disk.
- **Fix:** Probation waits until the last log write has returned, or the store has abandoned it. Without a recent successful test write,
  the duration of that write also counts as disk latency.
- **Test:** `TestP5ServerIsNotReadmittedWhileItsLogWriteHangs` and `TestP5ServerWithHungDisksIsNotAdmittedAsTheSecondMember`.
- **Cost:** If one write hangs on a disk that completes others, the chain has 2 members until it returns or the server restarts.
- **Failed attempts:** The first version always counted the duration. That server could then not have become the second member either, which
  `TestP5ServerWithOneHungSegmentIsAdmittedAsTheSecondMember` now requires.
