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

Every waiver follows a declaration in the cluster map. When S3 stores `zarr.json`, `.zarray` or `.zmetadata`, it adds a digest of the declared losses, if there are any. An absent chunk
gets 404 only while that digest is current. An old map at the upload only withholds the exemption. The read compares with the newest map of a sample of servers.
A repeated upload keeps the first metadata, and a copy gets no digest, so neither renews an array.

The nearest of those objects above the key decides. Without any, a key counts as a chunk only in the form `c/1/2` or below `.zarr/`, so that `samples/7` keeps its 404.

The status is 409. A 500 is retried for a long time, and some readers take 403 for absence.

s3fs answers from a cached listing without a request, so the manual's settings turn that cache off.

## Cost and limits

- A sparse array cannot be read through S3 if it is older than the last declared loss, or was not stored through S3. Nor can a part of its absent chunk be written. `chainstore://` reads it with `allow_incomplete=True`.
- A flagged 404 for a numbered key costs up to three lookups per directory above it, and a sample of maps. That was not timed. Clusters without a waiver pay nothing.
- A mount, and s3fs with its listing cache, never ask for the chunk, so zarr still reads fill values there. Refusing the listing would end those tools.
- So does a process that has opened a format 2 array outside `.zarr/` before all of its metadata was lost.
- Servers of v0.6 answer 404 until they are upgraded.
