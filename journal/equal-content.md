# Equal content, and restoring from a repeated write

## Problem

A head answered a repeated key or request ID with the first receipt if the length and the CRC-64 matched. I had counted that
as a 2^-64 chance. It is certain for files whose records end in their own CRC, and anyone can add the generator polynomial
to 9 bytes. The head also answered from its index alone. With one block damaged on all servers, a repeated `put` exited
with 0 while `get` failed, which invites the user to delete the last good copy.

## Comparing

| Option | Why not |
| --- | --- |
| Store a SHA-256 per blob | Every first attempt pays for it, old heads refuse the field, and old keys still need the bytes |
| The client reads the blob back | An `append` token cannot read, and an old client would stay wrong |

Chosen: the head reads the stored payload and compares it. Only a duplicate does that work, and it proves readability too.

A key's owner that holds only a redirect has no bytes. It now answers like a forward, so an old client also ends at a head
that compares. A new client sends a comparison of that very blob instead, which cannot store a second copy. A forward no longer gets
a receipt. The price: a repeated key waits for its blob's chain, where it used to succeed without it.

## Restoring

For a lost block only its CRC remains, and the damaged copies. A caller can fit any 8 bytes to the CRC.

| Option | Why not |
| --- | --- |
| Accept bytes that match the block's CRC | A writer could replace saved bytes with its own |
| Accept bytes that differ from a damaged copy in one burst of 64 bits | My first idea, since a CRC detects such bursts. But the damaged copy with 8 bytes adjusted always passes |
| Accept bytes of which each is in some copy | 64 differing bytes give 2^64 combinations, and the equation is linear |
| Upload new blobs and supersede the manifest | No server could check that the content is the same |
| Stream the whole object through the head, which checks the SHA-256 | Sound for every token, but the head needs the manifest from another chain and a session per object. Not built |

Chosen: a lost block is replaced only on one of three proofs. All readable blocks of the blob must be equal as well.

1. **The damaged copies attest it.** The block is a prefix of one copy, at most one other byte, and a suffix of one copy.
   With 3 copies there are at most 9 x 2^16 x 2^8 such blocks, so a wrong one has the CRC with a probability below 2^-36,
   whatever the caller tries. That covers one damaged byte on all copies, and any damage at separate offsets of two copies.
   Two free bytes would give 2^-28. The bound assumes that the damage is not chosen to suit the CRC; such damage passes every read too.
2. **The head checks a digest.** An inline object's SHA-256 is in its index entry, and with the content it determines the manifest.
3. **An administrator vouches.** The client matched the whole source with the object's SHA-256. No server can check that,
   so it needs the role that can already waive a range and write it again. Without TLS every caller has it.

Otherwise the answer is `data_lost`. That leaves, for example, a keyed blob whose only copy lost a sector, a lost index
blob, and the lost manifest of an object with blobs or metadata.

Each member then rewrites its segment with the bytes laid over the old file, as a repair does. Repair itself could not be reused:
it moves only whole valid batches, and a batch with two lost blobs gets them back one at a time.

A repeated `put` of an object with a SHA-256 sends no content unless a blob is lost; the heads only read. It keeps lost blobs in half of its
buffer until the source's digest is known, so a large loss takes several runs. An older object is sent whole, for the heads to compare.

## What an append token learns

The first comparison answered with the blob's checksum, which reveals up to 8 bytes, and took any blob, so that a short record
could be guessed. Now it returns no checksum, and takes only a whole blob that has the caller's key, belongs to an object, or has at least 64 KiB.
The last case exists for version 1 objects, whose blobs look like appends. One whose last blob is shorter needs a token that can read.

Finding a large object's blobs needs its index blobs. The tail returns one only to a caller that knows its checksum, and only if it decodes as an index.

## Naming a loss

Each server walks the log ranges that it lacks, takes their records from the batch's metadata or else from the index, and reads
them through its peers. Only blocks that no server has are named, so an intact neighbor in a damaged batch is not. The client then walks
the manifests, since a lost blob may belong to an abandoned upload.
