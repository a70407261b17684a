# zarr over S3 after a waiver

## Problem

After a waiver, a 404 is no proof, and only a header says so. No S3 client reads it. On v0.6, a restore from the mirror lost 4 of 8 chunks, and zarr over s3fs returned
`[1, 2, 3, 4, 0, 0, 0, 0]` without a warning. With nothing lost it returned all 8. A waiver is permanent, so any remedy applies for the rest of the cluster's life.

## Options

| Option | Result |
| --- | --- |
| Fail every flagged 404 | Tools ask for absent keys before uploads, and for optional files. zarr could open no array |
| Fail every flagged GET | Still no array opens |
| Fail the GET of a key that looks like a chunk | Tried, and zarr still returned zeros: s3fs first sends HEAD for the size |
| Also fail the HEAD of s3fs | It asks so for directories too, so the server first checks that the key is none |
| Do that for every array | zarr reads a chunk or shard before it writes a part of it, so such uploads would fail for ever, and so would every sparse array |
| Exempt an array whose metadata is newer than the waiver | Safety would depend on the uploader's clock |
| **Exempt an array whose metadata records the current declared losses** | Chosen |

Every waiver follows a declaration in the cluster map. When S3 stores `zarr.json` or `.zarray` in a directory without chunks, it adds a digest of the declared losses, if there are any. An absent chunk
gets 404 only while its array has the current digest. An old map at the upload only withholds the exemption. The read compares with the newest map of a sample of servers.
A repeated upload keeps the first metadata, and a copy gets no digest, so neither renews an array.

The status is 409. A 500 is retried for a long time, and some readers take 403 for absence.

s3fs answers from a cached listing without a request, so the manual's settings turn that cache off.

## The second version

The first version let the nearest metadata above the key decide, and took every number below `.zarr/` for a chunk. A model acting as a tester broke both:
a new group exempted the lost arrays below it, and mode `w` could not create `new.zarr/0`. Now:

- Only an array's own metadata exempts, which takes reading `node_type`. Consolidated metadata shows that arrays exist, and never exempts.
- Metadata that follows a chunk gets no digest, so a writer that resumes does not exempt an array of which any chunk remains.
- Every GET of a key that ends like a chunk is refused without an exemption. No upload of the documented tools needs one.
- Only the HEAD of s3fs for a plain number, with no array above it, keeps its 404. The name `.zarr/` means nothing any more.

| Option | Result |
| --- | --- |
| Delete the exemption, which is the simplest rule | With zarr 3.4, `array[:] = 3` read no chunk of 8 unsharded arrays, but 5 edge shards of a 9x9 array with 4x4 shards. Such uploads would fail for ever |
| Answer an absent shard with an empty body, which the writer takes for absence | The reader of a whole shard uses the same function, and gets fill values |
| Keep refusing numbers below `.zarr/` | The request for a new node and that for a chunk whose metadata is lost are equal, and so are the stored objects. OME-Zarr could not be created with mode `w` |
| Tell those apart by the listing that precedes a creation | Needs state across requests and servers. Not built |
| s3fs-fuse with a `read` token, which cannot upload: 409 for its HEAD | Tried with 1.90, which reported the file as absent |
| The same with 403 | Tried: zarr failed, but only because the chunk appeared as an empty file, which is another wrong answer |
| Refuse listings that have a chunk, for rclone's mount and s3fs's listing cache | `rclone copy` and s3fs's `get` send the same requests |

A listing for s3fs begins its response after 2 s, before the loss may be known. Aborting it would fail every slow listing, so it gets an XML comment instead of the header.

## A third attempt

| Option | Result |
| --- | --- |
| **Keep the 404 for a plain number only if the token can append** | Chosen, since only such a caller can create a node. With a `read` token, an open array of format 2 whose metadata was all lost read 8 zeros before, and now raises. Its `exists` of an absent number raises too |
| Refuse the GET of an array's metadata unless it is exempt, since a mount and a cached listing still send that | Built and run. zarr then failed through rclone's mount, and at a new open through s3fs. But an open array still read zeros, `aws s3 sync` exited with 1, and mode `r+` could not open the array to store its chunks again. Undone |
| The same, only for an array that lacks chunks | Those are the same failures for each sparse or damaged array, and each open would list all of its chunks. Consolidated metadata also bypasses it. Not built |
| Exempt no array for a `read` token, against a wholly lost array that is created again | That array equals a new, sparse one in every stored byte, so analysts could read no sparse array for the rest of the cluster's life. Not built |

In each case that is left, the server gets the same requests as from a use that must work, or none at all.

## Cost and limits

- A sparse array cannot be read through S3 if it is older than the last declared loss, or if S3 did not store its metadata before its chunks, as `rclone copy` may not. Nor can a part of its absent chunk be written. `chainstore://` reads it with `allow_incomplete=True`.
- A flagged 404 for a numbered key costs up to three lookups and a read per directory above it, and a sample of maps. Storing metadata costs a listing, which needs every chain. Neither was timed. Clusters without a declared loss pay nothing.
- zarr still reads fill values in four cases, each shown on a restored cluster: through a mount; through s3fs with its listing cache; in an open array of format 2 with plain numbers as keys, whose metadata is all lost, with a token that can append;
  and after a writer has created a wholly lost array again. The first version covered the third case below `.zarr/`.
- Servers of v0.6 answer 404 until they are upgraded.
