# Records beside a damaged pack

## Problem

An extent has one file, and a pack is rebuilt only as a whole. So a batch that survived only in another file was invisible to lookups while any other batch of the pack was lost.
Four open bugs had that cause: [salvage-1](bugs/salvage-1.md), [trial-10](bugs/trial-10.md), [partial-3](bugs/partial-3.md) and [found-31](bugs/found-31.md).

## Decision

1. After a restore that leaves a pack damaged, the server indexes, in RAM, its damaged batches that have valid metadata in any other local file. That is the pack's *supplement*.
   Lookups search it after the catalog. Payloads already came from any file, through the search for copies.
2. A run with a damaged index fails a query only if the supplement and its own [valid blocks](bugs/repair-4.md) lack what the query needs.
3. `data_lost` needs a supplement that has scanned every other file at its present stamp, without a read error. The error names the offset up to which the server has records,
   so servers that each have other records do not agree on a loss.
4. The names and keys that only the supplement of a partial pack has are retained before any lookup sees them. That ends an earlier waiver, and no later one covers them.
   A starting server builds those supplements before it serves.
5. A batch that is intact in a supplement no longer counts as missing once its pack has a salvaged loss, since repair can achieve no more.
6. A server that has the range in segments, with a declared gap that only the peers' pack has remains of, takes that pack if its segments are intact. They stay as unused files, and form its supplement.
   Reclamation deletes none of them while the pack is damaged.

No file format changes. Supplements take at most 128 MiB, less with little memory. Beyond that, their records are `unavailable`, no waiver is accepted for a partial pack, and step 6 is refused.

## Options

Only the chosen one was built. The others were rejected on paper.

| Option | Result |
| --- | --- |
| Overlapping extents in the catalog | Rows, stamps, rebuilds, reclamation and digests all assume disjoint extents. It also changes the format |
| The pack gives up its range, and becomes segments with gaps | A truncated pack has no batch table, so it reproduces no batch. Its readable runs would be lost |
| Write the rebuilt index and the payloads back into the pack | A run spans up to the whole pack, so a backup of half of the range completes no long run |
| Scan the other files at each lookup | Up to 4 GiB per lookup, against a peer's timeout of 2 s |
| Scan the pack's own batches into the supplement too | A hard disk reproduces batches 100 times slower than it reads the file. The valid blocks of one index cost one read |
| A second copy of the pack beside the segments, outside the catalog | No peer would list it, so it would not be a copy |
| **An index in RAM, rebuilt after each start** | Chosen |

## Wrong guesses

- The script of partial-3 passed after step 5. A scripted test of the same loss then showed that the server with the segments stayed `repairing` itself, which led to step 6.
- Retaining every name of a supplement would have ended a waiver after an upgrade, whenever an incomplete restore had left its segment. Only names without a row are retained.

## Limits

- Request IDs are not retained. After a waiver, a pinned retry of a restored record can be stored again, as that of a lost one can.
- A new server can retain a name before it has copied the peers' rows, which ends the waiver without need. That is safe, and the alarm advises a repeat. It was not seen in a test.
- The scrubber does not read unused files. It only makes the next restore scan them again, which is at least daily for a declared loss.
- A block from a supplement is found by a search of the directories, so such reads are slow. They were not timed.
