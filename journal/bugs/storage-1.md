# storage-1: one lost block made its whole pack unreadable

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After the archive disks were replaced, no server had the pack's index. Repair fetched 505 MB in 17 s for a pack of 17 MB.
- **Cause:** A pack was copied or rebuilt only as a whole.
- **Fix:** A received pack is installed with its invalid blocks, and their batches are marked as damaged. Later attempts fetch only those blocks. A damaged header is derived from the end of the file.
- **Test:** `TestBlockThatIsLostEverywhereCostsNothingElse`, `TestPackWithALostBlockIsCopiedOnceWithoutADeclaration`, `TestBlockThatIsInvalidInEveryCopyIsNotReplacedWithZeros`. The simulation required every new pack to be intact. It now also accepts one whose valid blocks equal an intact pack's, and that lacks only batches which a fault has damaged in some server's pack.
- **Cost:** Without a declaration the server stays incomplete, and each pass asks for the invalid blocks again.
- **Failed attempts:** The new simulation found two errors in the first version. An invalid block came from the last copy, which could be the zeros of an interrupted transfer, so the intact records in it were lost (seed 61100026). Reclamation deleted an intact pack for one with an invalid summary (seed 61100104).
