# One lost part made a reader keep the rest of its stream in memory

- **Found by:** a model acting as a tester.
- **How it showed:** An early part of 800,000 was damaged on every server. A `GET` of that prefix got a server with 256 MiB killed.
- **Cause:** Each later frame of that writer was kept, in case a copy appeared. Behind a part that no chain lists, as after a restore, the assembler kept each later part too.
- **Fix:** Beyond 262,144 deferred parts, or 16,384 in a gateway, a reader searches for a copy a last time. It then drops those frames, returns the other writers', and fails as before.
  The parts behind a gap are needed once the gap is skipped, so beyond the same limit they move to a temporary file.
- **Rejected:** Dropping those parts and listing them again. Each window would cost four listings of the rest, and a dropped part could pass for a lost one.
- **Test:** `TestFramesBehindALostPartAreNotKept`, `TestPartsBehindAGapStayWithinTheMemoryLimit`, and 100 further seeds of each property test of the assembler. The tester's script exits with 0, with a peak of 168 MiB.
- **Cost:** A copy that appears after that search is found only by the next read. A part behind a gap takes 209 bytes of the file, and up to 150 for its location.
- **Not fixed:** While a part is unreadable, idle writers are not retired, and take 900 bytes each.
