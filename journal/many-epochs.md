# Many epochs

## Problem

A proof of absence asked the store about the log of every epoch, twice, and the repair deficit did the same. Keyed appends fell from 10,000/s in
epoch 1 to 400/s in epoch 3,000. Weekly rolling restarts alone reach about 5,000 epochs in ten years.

## Decision

A finally sealed log that the store covers stays covered until the store loses something. The store counts such regressions, and
`epoch.CoverageCache` keeps the epochs that were not settled at the current count. A proof examines only those, normally just the live one.
Any regression, on any log, causes one full pass. That includes each archived pack, which is minutes apart.

One "complete through epoch N" number would be smaller, but a single lost range in an early epoch would pin it for ever.

The cache is tied to an epoch's checksum, not its number, because a registry rebuild can replace the end of a history.

## What else grew

`benchmarks/agebench` builds two chains of 20,000 real epochs each. It acts as the proposer, because a server's own takes a second.
The first run showed 184 MiB against 45 at rest, and 1,344 ms against 70 until a restarted server answered. The history held every decoded projection, and start-up read a
file per epoch and disk. By calculation that is 8 minutes of seeks on hard disks, and a new server would sync each projection before it could join.

| Option | Verdict |
| --- | --- |
| A checkpoint of checksums and lengths beside the files | Not built. Start-up would no longer verify or copy old projections, so ten years of disk replacements would lose them all |
| Bundles on disk, read when a page of the history is requested | Not built. `History` would need I/O and errors |
| Compressed bundles of 256, with an uncompressed table, on disk and in memory | Chosen. About 30 KB each. Start-up verifies and copies all of them and decodes none |

A bundle replaces its epochs' files on each disk that has it. A server that catches up writes only bundles, after it has compared their epochs with any file
that it has. The simulation uses bundles of 3. With bundles alone, at 16,000 epochs, the same figures were 70 MiB against 45, and 426 ms against 184 on a busier machine.
Parsing the log directories' names with `Sscanf` was a quarter of what remained.

`epochs` took 6.4 s for the whole history, so it got `--from`. The archiver no longer looks at every log ten times a second.

## Results

One machine with other work on it, tmpfs, TLS, 64 operations in flight, 1 KiB each. The rounds alternate. The aged cluster's first chain is full, and has handed its slots over.

| Case | New | Aged | Ratio of medians |
| --- | --- | --- | --- |
| Append, µs | 92, 71, 65 | 81, 70, 78 | 1.10 |
| Keyed append | 88, 88, 86 | 117, 126, 92 | **1.33** |
| `put` | 78, 83, 73 | 97, 71, 74 | 0.95 |
| `get` of an object of the first epoch | 48, 60, 68 | 112, 66, 69 | 1.16 |
| Absent object | 61, 47, 46 | 101, 70, 58 | **1.49** |
| List 1,000 objects | 2,770, 2,202, 2,272 | 2,559, 2,357, 2,451 | 1.08 |
| List files | 516, 537, 448 | 323, 214, 136 | 0.41 |
| `cat` of 1,000 blobs | 3,751, 4,003, 4,093 | 3,549, 4,419, 3,887 | 0.97 |
| The commands `status`, `append`, `get`, `ls`, `epochs --from`, median ms | 67, 57, 52, 66, 60 | 64, 54, 56, 62, 59 | 0.94 to 1.07 |
| Epoch change and one `put`, ms | 13, 12, 11 | 13, 11, 11 | 0.96 |
| Append after the head is killed, ms | 50, 62, 61 | 71, 72, 40 | 1.17 |
| Restart until the server answers, ms | 145, 120, 70 | 262, 258, 254 | **2.15** |
| Restart until the chain is complete, ms; the probation doubles | 2,390, 4,909, 9,915 | 2,393, 4,926, 9,947 | 1.00 |
| Memory of the head at rest, MiB | 46 | 103 | **2.26** |
| The same after the load | 314 | 353 | 1.12 |
| Its idle CPU, ms/s | 14, 10, 10 | 130, 140, 130 | **13** |
| The registry's database, MB | 17 | 50 | |

- A keyed append and a miss ask the earlier owner; see [slot handover](slot-handover.md#speed).
- Start-up still loads one catalog row, and lists one directory, per log.
- At rest, the live heap was 11 MiB larger before usage was counted: tables of logs, bundles and revocations. The collector lets a small heap grow fivefold.
- The idle server is scrubbing 20,000 small logs, and the new one has nothing to scrub. That cause was not isolated.
- The new cluster lists files more slowly, probably because its fixture is still in the open log. That was not examined.
- A replacement server adopted 20,000 epochs in under a minute, and copied about 250 logs a second.

Wrong guess: the first baseline had one chain, and listing files looked 2.6 times slower on the aged cluster. A listing asks every chain.
