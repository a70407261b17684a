# names-7: a key got two receipts when the head had no file descriptors

- **Found by** a model acting as a tester. The head could open neither its index file nor a connection to a peer, and stored the key again.
- **Cause.** That of [record-2](record-2.md): a local lookup error counted as a miss.
- **Fix.** That of record-2. Any error of the lookup fails a keyed or pinned append.
- **Test.** `TestHandleDecidesEachWrite` ("key whose miss is unproven").
- **Cost.** Such an append gets `unavailable` until the head or a peer can answer.
