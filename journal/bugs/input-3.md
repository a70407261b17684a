# input-3: a writer ID from a listing blocked other scopes

- **Found by** a model acting as a tester. A token for lab2 acknowledged sequence 2^40 of the gateway's writer ID, and every HTTP append of lab1 failed.
- **Cause.** The head's attempt history and the index trust a writer ID across prefixes, and one client used one ID for all.
- **Fix.** The head remembers retries by prefix, and acknowledgments by the token's scopes. A client derives its writer ID for each prefix from a secret, so a listing reveals no other prefix's ID, and a logged acknowledgment drops no foreign request from the index.
- **Test.** `TestHandleDecidesEachWrite` (two cases with a foreign ID), `TestWriterIDDiffersBetweenPrefixes`.
- **Cost.** One SHA-256 per write in the client; not timed. An extent keeps about one catalog row per client and prefix, instead of one per client.

What remains: a caller who may read a prefix learns its writer IDs. With a second token that appends anywhere on that chain, it can log an acknowledgment that makes the
index forget those IDs. A later retry is then stored again, also a pinned one. Keys are not affected. The same holds across prefixes for a client of an earlier release.

Rejected:
- Scoping acknowledgments in the index. Its rows are part of the pack format, and members must build identical packs.
- Hashing the ID at the head or in listings. During a rolling upgrade the copies of one blob would have different IDs, and `cat` would return both.
- Remembering acknowledgments by prefix. For an old client the index would forget IDs that the head does not know to be acknowledged.
