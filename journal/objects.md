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
