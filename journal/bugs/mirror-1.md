# mirror-1: intact blobs of a lost range in a segment are not mirrored

Open. A testing model found it.

- **Trigger:** A block of a segment is damaged on every server before the agent has its batch, as during an outage of the mirror, and `declare-lost range` follows.
  The other blobs of that batch stay readable in the cluster. `mirror wait` and `compare --mirrored` succeed, but the mirror lacks them.
- **Cause:** Only whole, valid batches enter a chunk (R20), and such a range never enters a pack. A wait must excuse the range, or no wait would ever return again.
- **Done:** A pack with a lost range is uploaded and awaited, and its valid blocks are readable. `mirror verify` prints the bytes that remain.
- **Packs:** One that has lost both its end and a run's index lacked 5 blobs that the cluster read from its catalog. A pack without a header is awaited for a minute after the declaration, and then tried daily.
- **A fix** needs a further kind of object for damaged batches, which each reader verifies record by record.

The script is mirror_omits_intact_blobs_of_lost_range.
