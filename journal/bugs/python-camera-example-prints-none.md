# The camera example printed no frame at its second run

- **Found by:** a model acting as a tester.
- **How it showed:** It printed "saved up to frame None", although the spool's frames were saved.
- **Cause:** `last_acknowledged_frame` is `None` until this stream gets an acknowledgment.
- **Fix:** The example prints `next_frame - 1` after the `with` block.
- **Test:** `test_examples_of_the_manual`.
- **Cost:** None.
