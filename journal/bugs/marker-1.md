# marker-1: slow repeated uploads of version 1 objects exhaust a gateway's memory pool (narrowed)

- **Found by:** a model acting as a tester. It is a regression of the second fix of [gateway-8](gateway-8.md).
- **How it showed:** Of 40 repeated PUTs at 1 MiB/s, 13 failed. Another token's GET took 2 s, and its listing got 429.
- **Cause:** Each upload takes 8 MiB of `http_streams` at its sender's speed, and nothing bounded their share.
- **Fix:** Partial. They share at most 160 of the 288 MiB. The other token's GET, listing and PUT then took at most 0.06 s.
- **Test:** `TestRepeatedUploadsLeaveMemoryForListings` in internal/gateway/frontend.
- **Cost:** 17 of the 40 uploads fail instead of 13.
- **Remainder:** Those refusals (`marker_repeated_old_uploads_are_refused.py`). A fix needs a head that compares parts of a blob.
- **Failed attempts:** Undoing the charge was rejected on paper: unbounded memory can end the server, whereas a refused upload can be retried.
