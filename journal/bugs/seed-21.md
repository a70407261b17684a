# seed-21: packs with the same start had different ends in a declared range

- **Found by:** `TestSeedsWithABlockLostInEveryCopy`, in 2 of 500 new seeds. With the destroyed bytes forced into the first block of a pack, 2f5e6884 fails too (seed 301000093).
- **How it showed:** The simulation's check of pack boundaries failed. No answer was wrong.
- **Cause:** An invalid first block damages a whole pack, so the declared range had intact batches too. After a catalog rebuild, a server found those in the damaged file and in leftover segments.
  The archiver waits for no batch that was declared lost, so it ended a pack at the first one that the server lacked at that moment. The check permitted only the destroyed batch and its segment.
- **Wrong guess:** In the first three seeds, the file check had marked intact batches as Damaged, because a scan had adopted them from a pack without a valid header. Repair undid that soon, at the cost of a copy.
  The file check now scans such batches (`TestR17IntactBatchesOfAPackWithoutAHeaderStayHeld`). But other seeds still failed: a truncated leftover or a gap ends a pack as well.
- **Fix:** The check was wrong. It now permits an end within a declared range that has a destroyed batch, and is unchanged elsewhere.
- **Rejected:** Packing nothing in a declared range until all of it is intact. A range can be a whole disk, and what a backup restores of it would stay unsorted.
- **Harm:** None was found. A pack's name and its block checksums include its end, so the blocks of two such packs cannot mix, and repair copies batches where boundaries differ.
  The mirror's keys include the end too, and its ranges may overlap. That follows from its code: no seed combines the mirror with a declared loss.
