# A stream acknowledged frames that no reader returned

- **Found by:** a model acting as a tester.
- **How it showed:** A chain was restored and waived while a spooled stream ran. The stream and its next run exited with 0. `cat --allow-incomplete` returned none of their later frames, in 3 of 3 runs. This is [audit2-2](audit2-2.md).
- **Cause:** R30 ended a writer at its first lost part, and nothing told the writer.
- **Fix:** A reader that accepts a loss [skips and names the frames of that part](../skipping-lost-frames.md).
- **Test:** `TestAllowIncompleteOmitsOnlyTheFramesOfLostParts`, `TestFollowerWithAllowIncompletePassesAMissingPart`, and the restore seeds.
- **Cost:** One byte for each part that starts a frame.
