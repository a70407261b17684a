# connector-6: a full output disk left the position unsaved

- **Found by** a model acting as a tester. The next `cat --position-file` repeated the last second's blobs.
- **Cause.** A failed write ended the command without a save, since it was unknown which blobs had left the buffer.
- **Fix.** The output counts the accepted bytes, and saves the position of the complete blobs after a failure too.
- **Test.** `TestFullOutputEndsWithTheSavedPosition` in internal/cli.
- **Cost.** None.
- **Failed attempts.** None.
