# connector-8: an unprintable receipt looked like a failed append

- **Found by** a model acting as a tester. `append > /dev/full` exited with 1 although the blob was stored.
- **Cause.** `printReceipt` returned the bare write error.
- **Fix.** `append`, `write` and `reserve` exit with 11, after which a write may be visible, and name the range on stderr.
- **Test.** `TestUnprintableReceiptIsInTheError` in internal/cli.
- **Cost.** None.
- **Failed attempts.** None.
