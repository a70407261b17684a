# record-6: `cat` dropped an acknowledged blob for other bytes with its key and CRC

- **Found by** a model acting as a tester. Under a provisional seal a key was used for two contents with equal length and CRC-64. `cat` returned only the one without a receipt.
- **Cause.** The key was stored twice ([record-2](record-2.md)), and `cat` took key, length and CRC for equality.
- **Fix.** New heads store a key once. For records that exist, `cat` reads both and drops the second only if the bytes are equal (`client/keycopies.go`).
- **Test.** `TestCatComparesTheBytesOfAKeyThatWasStoredTwice`, also across a position.
- **Cost.** `cat` keeps the location of each key, which doubles its table of keys. Each second copy of a key costs two reads.

Records without a key are still compared by request ID, length and CRC. A client sends the same bytes in every attempt of one ID, so only a faulty writer of that prefix can cause a collision.
