# input-3: a writer ID from a listing blocked other scopes

- **Found by** a model acting as a tester. A token for lab2 acknowledged sequence 2^40 of the gateway's writer ID, and every HTTP append of lab1 failed.
- **Cause.** The head's attempt history and the index trust a writer ID across prefixes, and one client used one ID for all.
- **Fix.** The head remembers retries by prefix, and acknowledgments by the token's scopes. A client derives its writer ID for each prefix from a secret, so a listing reveals no other prefix's ID, and a logged acknowledgment drops no foreign request from the index.
- **Test.** `TestHandleDecidesEachWrite` (two cases with a foreign ID), `TestWriterIDDiffersBetweenPrefixes`.
- **Cost.** One SHA-256 per write in the client; not timed. An extent keeps about one catalog row per client and prefix, instead of one per client.

That left one case, found by reading the code. A caller who may read a prefix learns its writer IDs. With a token that appends anywhere on that chain, it could log an
acknowledgment that made the index forget them, so that a pinned retry was stored again.

- **Second fix.** A writer ID ends with a marker byte and a 48-bit hash of its start and its prefix. The head logs no acknowledgment for a marked ID under another prefix. No format changed, and earlier releases treat the ID as random.
- **Test.** `TestR4OnlyAnAcknowledgmentUnderItsOwnPrefixDropsARequest`.
- **Cost.** Another SHA-256 per write in the client and in the head; not timed. An ID has 72 random bits instead of 128. One in 256 IDs of old clients has the marker by chance, and keeps a catalog row per blob, as keyed appends do.
- **Limits.** The client and the head must both be upgraded. Finding another prefix with the same tag takes about 2^48 hashes per ID.

Rejected:
- Scoping acknowledgments in the index. Its rows are part of the pack format, and members must build identical packs.
- Hashing the ID at the head or in listings. During a rolling upgrade the copies of one blob would have different IDs, and `cat` would return both.
- Remembering acknowledgments by prefix. For an old client the index would forget IDs that the head does not know to be acknowledged.
- Logging no acknowledgments. The catalog would need a row for every blob.
