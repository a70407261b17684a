# marker-1: slow repeated uploads of version 1 objects exhaust a gateway's memory pool

- **Found by:** a model acting as a tester. It is a regression of the second fix of [gateway-8](gateway-8.md).
- **How it showed:** Of 40 repeated PUTs at 1 MiB/s, 13 failed. Another token's GET took 2 s, and its listing got 429.
- **Cause:** Each upload takes 8 MiB of `http_streams` at its sender's speed, and nothing bounded their share.
- **First fix:** Those blobs shared at most 160 of the 288 MiB. The other token's requests then took at most 0.06 s, but 17 of the 40 uploads failed.
- **Fix:** The gateway receives such a blob into a temporary file, [within their budget](growth-http-read-fills-server-disk.md), and takes its memory from
  `large_http` only while a head compares it. The separate share is deleted. All 40 uploads of the script then succeeded.
- **Wrong guess:** A fix seemed to need a head that compares parts of a blob. That would let a token without read permission guess the bytes.
- **Rejected:** Undoing the charge: unbounded memory can end the server, whereas a refused upload can be retried.
- **Test:** `TestSlowRepeatedUploadsHoldNoBlobInMemory` in test/security, and `TestGatewayChargesAnOversizedBlobOnlyWhileItIsCompared` in client.
- **Cost:** Such a blob passes through `$TMPDIR`. Without room there, the upload gets 429.
