# upload-5: a read-write stdin skipped the check for writers

- **Found by:** a model acting as a tester.
- **How it showed:** `put -` stored half of a file that another descriptor was writing.
- **Cause:** Such a descriptor gets no lease, and that counted as an incomplete probe, which needs no `--assume-closed`.
- **Fix:** Its writers count as hidden.
- **Test:** `TestStableReaderRefusesReadWriteDescriptor`.
- **Cost:** A program that passes its own read-write temporary file as stdin needs `--assume-closed`.
- **Failed attempts:** None.
