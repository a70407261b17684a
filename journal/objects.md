# Object layout and transfer memory

## Layout

An object must scale from empty to terabytes, and a full chain accepts only manifests of up to 4 KiB. Content of up to
64 KiB is inline, which takes one round trip: 25,000 to 39,000 objects/s of 4 KiB, against 5,100 to 5,800/s at 100 KB,
which needs a lookup, an append and a manifest. Above that the manifest is the root of a tree with at most 64 extents,
so it always fits a full chain and needs no second code path. A flat list would be 4 MB per TB, and every open would
fetch it; the tree fetches two index blobs for a small read of 4 TiB.

## Transfers

5 GB on 4 chains on tmpfs, on a shared 32-core machine:

| Run | MB/s | Peak RSS |
| --- | --- | --- |
| 12 concurrent 8 MiB appends, alternating with the next row | 1,402, 1,666, 1,566 | 116 to 124 MiB |
| `PutObject`, buffers released by the appending task | 1,260, 1,433, 1,507; an earlier run 773 | 185 to 201 MiB |
| `PutObject`, buffers released by the reading task (later, other load) | 2,512, 2,648 | 120 MiB |
| `WriteRange` of the whole object | 4,662, 5,971 | 83 to 88 MiB |

The first version held 96 MiB of blobs and used twice that. `sync.Pool` has a private slot per processor that other
processors cannot take from, so buffers released on other tasks were stranded, up to 8 MiB per core. The speeds of the
two versions were not measured alternately and are not comparable.

Spreading blobs only by the bytes in flight was a wrong guess: an upload from a slow source stayed on one chain, and so
did all later reads. Each blob now has its own ranking.

## Equality of content

The first release took an equal size and CRC-64 for equal content. That is no rare accident: a CRC is linear, so all
files of one size whose records end in their own CRC-64/NVME collide, and so do chainstore's own metadata files. `put`
said "already there", HTTP answered 201, `get --overwrite` kept the wrong file, and the objects shared an ETag.

| Option | Verdict |
| --- | --- |
| Download and compare at every repeat | Exact, but a resumed `get -r` would download everything, and an `append` token may not read |
| A tree of per-blob hashes, or BLAKE3 | Parallel, but `sha256sum` and `Repr-Digest` cannot check it. Not built |
| SHA-256 of the whole content in the summary | Chosen. A listing has it, so `get -r` skips a file without a request |

For an object without a SHA-256, `get` hashes the stored bytes, once size and CRC match. Its ETag gains the creation time.
The stored digest is the uploader's claim, so a whole read verifies it. The gateway checks only the CRC and passes the
digest on in `Repr-Digest`: hashing there would cap each download at one core's rate.

SHA-256 is serial. One task hashes blob n while the owner reads blob n+1 and other tasks append. Seconds on an idle
32-core machine with 2 chains, three alternating runs, before and after:

| Command | Data on disk | Data on tmpfs |
| --- | --- | --- |
| `put`, 2 GB | 1.58, 1.85, 1.92; 1.82, 1.95, 1.87 | 4.03, 1.22, 1.26; 1.55, 1.57, 1.59 |
| `put -r`, 4 of 250 MB | 0.89, 0.96, 0.91; 0.98, 1.01, 1.00 | 2.48, 0.76, 0.79; 1.01, 0.93, 0.92 |
| `put -r`, 4,000 of 100 KB | 0.60, 0.65, 0.58; 0.66, 0.65, 0.74 | 1.22, 0.50, 0.53; 0.53, 0.53, 0.57 |
| `put -r`, 20,000 of 4 KiB | 0.70, 0.72, 0.70; 0.77, 0.77, 0.79 | 0.86, 0.69, 0.68; 0.73, 0.64, 0.64 |
| `get` to `/dev/null`, 2 GB | 0.97, 0.97, 0.88; 1.54, 1.56, 1.55 | 0.79, 0.69, 0.74; 1.56, 1.54, 1.57 |

By medians `put` keeps 90% to 99% of its speed on disk. One large file on tmpfs keeps 80%, and 78% against the best old
run. There the hash is the limit: reading and hashing the 2 GB alone takes 1.40 s (1.43 GB/s), and `openssl dgst` 1.60 s.
`get` pays more, since it was faster: 2.1 to 2.7 GB/s before, 1.3 after. The "after" runs include the other changes of
this release up to "Keep the blobs of objects out of cat and file listings".

## Version 2 in a rolling upgrade

Servers store manifests as opaque bytes, so old ones hold version 2. Old clients and old gateways cannot decode it, and
answer `data_lost` for the object and for a listing that contains it; they return no wrong bytes. No encoding avoids
that, because the old decoder refuses trailing bytes in both the summary and the manifest. A gateway could write
version 1 until it has seen every server upgraded. That needs a survey of the fleet by each server, has no answer while
one is down, and creates more objects without a digest forever, so it is an upgrade step instead. From now on an unknown
version is `unavailable` and asks for a newer release. Version 2 already has a source time and user metadata, so that
these need no third.

## Blobs and streams

Blobs were appends under the object's name, so `cat NAME` returned those of every upload attempt. Marking the records
with a new kind or with attributes is refused by old servers. Marking the writer ID would serve `cat`, but not a file
listing, which has only names. New blobs therefore go to the prefix `NAME/.object-blobs`, which is in the same token scope.

For version 1, subtracting the manifest's extents from the stream is not enough: an abandoned attempt looks exactly like
appends. `cat` therefore refuses the name of such an object. A file listing omits a file only if the manifest accounts
for all of its bytes, which costs one lookup per listed prefix, 64 at a time. Blobs of an old upload whose name never got
a version 1 manifest with extents remain a stream, since nothing identifies them.
