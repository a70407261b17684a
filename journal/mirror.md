# The off-site mirror, first stage

## Problem

Nothing backed the archive up. `get -r` and rclone omit appended streams, a copy in another cluster has other receipts, and a cluster that
was restored from copied directories called itself healthy. This stage uploads, verifies, waits and reads. [Repair and restore](mirror-restore.md) came later.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who knows what is mirrored? | The agent reports its coverage to every server. Each computes the lag from its own lengths, and answers `mirror wait` | Asking the agent: instruments would need a route to the second site, and a hung agent could not report its own lag |
| How does a server date the oldest unmirrored byte? | It samples its position at each report and status request | A sampling task, which would have shifted every simulation seed. The age is therefore an upper bound after a long silence |
| What does a restart read? | Every projection and chunk, but only the *keys* of the packs' records. A record has its pack's attempt ID, so two listings join | Reading each record: 7.5 million after a decade. Packs with lost blocks are rare, so they have another key, `incomplete`, and are read |
| How does a pack stop counting? | A `damaged` record | Deleting it, which the credentials must not permit. Memory alone forgets it at a restart, and a sample of 1 MiB would rarely find the damage again |
| What does `mirror verify` run? | The agent's own tasks, once and without reports | A second implementation of the upload. A duplicate agent is safe by design |
| Where is the escrow recipient? | In the encrypted `generation` record | A flag of the agent, whose omission would silently produce objects that the escrow key cannot read |
| When is a checkpoint stored? | Once the servers say that its second round is mirrored | At once: a newer checkpoint would then not supersede an older one, so none could be deleted safely |
| What proves that uploads reach the right store? | The agent reads the `generation` record before each report | A check at the start only. After an unmount it would mirror into the mount point, and report success |
| What shows a rollback? | A tail's *confirmed* answer with a final seal below the mirror's length, another epoch, or an earlier one | Any server's answer: a stale server would stop the mirror. All chains release their positions together, so that none uploads before another has shown it |

A rollback looks the same as the loss of unacknowledged batches on every member. Both stop the agent until an operator starts a new generation,
which uploads everything again. A restore will make that cheaper. So would a generation with a parent.

## Measurements

One machine with an Intel Xeon, TLS and tokens, data and mirror directory on tmpfs, incompressible blobs of the mixed profile. Servers, registry, load
and agent shared **3 cores**, which other jobs also used at a low priority. Three runs each.

| Case | Result |
| --- | --- |
| Catching up 844 MB of segments on 4 chains | 235 to 277 MB/s including the start; 5.4 to 5.9 core-seconds per GB in the agent; peak resident memory 828 MiB |
| The same from packs | 244 to 246 MB/s; 4.5 to 4.8 core-seconds per GB; 120 MiB |
| Duration of `mirror wait`, one chain at 100 MB/s for 9 s | 1.3 to 2.3 s in 17 calls |
| The same, with SIGKILL of the tail | 1.3 to 2.3 s in 16 calls |
| MinIO paused for 67 s under 17 MB/s on 4 chains (one run) | No append failed; peak 858 MiB; the backlog of 1.1 GB took 5.1 s |

**1 GB/s was not measured.** It needs about 6 cores for chunks and 5 more for packs. Of the agent's time, ChaCha20-Poly1305 took 28%, copies 28%, system calls 14% and
zstd's search 12%. No part dominates, and age fixes the cipher, so this was left alone. The memory is the collector's limit of 850 MiB, not the live data, which two quotas
bound to 384 MiB of chunks and 8 packs. A round trip of 50 ms, a real disk and a remote bucket were not measured either; the simulation has such a round trip.

### The agent's reads and the appends' p99

At 2,000 appends/s (26 MB/s), with the cluster and the load on 2 cores and the agent on a third. The runs alternated.

| Fetch | p99 without a mirror, ms | With it | With a paused agent |
| --- | --- | --- | --- |
| Each second's batches at once, in requests of 8 MiB | 10.9, 10.1, 10.1 | 17.7, 12.7, 17.0 | 9.1, 8.3, 12.4 |
| In about 64 requests over 400 ms | 9.8, 9.5, 12.3, 16.2 | 14.6, 11.3, 12.2, 12.7 | |

The first design made the tail read and encrypt 26 MB in one burst, on both cores. Pacing lowered the median p99 from 1.7 to 1.1 times that without a mirror.
The noise is larger than the target of 10%, so that target is not shown. Pacing raised `mirror wait` from 0.7-1.6 s to 1.3-2.3 s, and lowered the catch-up from 268-295 MB/s, since a gap's end is slow.

## What the simulation and the reviews of the code found

The simulation found these in its first 200 seeds:

- A `damaged` record had its pack's attempt ID, so two agents wrote the same key. That broke R21. It now has an attempt of its own.
- After a clock was set back by an hour, the rate limit slept for that hour.

Reading the code, and pausing a store, found these:

- The memory quota counted a chunk's bytes, but an upload to S3 holds a buffer of 16 MiB. A hung bucket could have taken gigabytes.
- With a `read` token, the agent would have uploaded a map without its revoked tokens. It now checks its role first.
- Reports waited for the check of the store, so a paused MinIO looked like a stopped agent. Another task now sends them.
- A failed upload stayed in `status` forever if a pack then supplied its range and the chain was idle.

A testing model that had not written the code found these on real processes, within 20 minutes of the first version:

| Finding | Change |
| --- | --- |
| After `disable`, and `enable` with an empty store, `mirror wait` trusted the reports about the old store. Both had generation 1 | Each `enable` draws an ID for the map and the store, and only reports with it count |
| `mirror verify --key-file escrow.key` uploaded packs that the agent's key could not read | The `generation` record has both recipients |
| A pack that was truncated to 0 bytes counted until its monthly sample | The key of its record has its size |
| After a rollback, a read joined two generations' writes of one reservation into bytes that never existed | It refuses, unless `--generation` selects one |
| After a chain's loss and its waiver, the final seal at 0 hid everything that only the mirror had | The error names `--beyond-seal`. The default keeps R20; refusing the waiver belongs to the restore |
| A pack with a lost first block was unreadable, since age returns no `io.EOF` beyond the end, and was not uploaded once declared lost | Both are fixed, and the payloads of a run with a lost index are read by their blocks' checksums |
| A server of the previous release committed the map without its `mirror` field, and `enable` succeeded | The command checks the servers' formats too |
| Intact blobs of a segment's lost range are not mirrored | Waits now fail for such a range. Its blobs are now [stored too](bugs/mirror-1.md) |

The simulation had none of these: it has one store, one key pair and no declared range.

Mutants that only rare seeds killed were moved to scripted tests: a damaged pack that no agent had read occurred in 1 of 16 seeds, because the simulated archiver overtakes the chunks.

## Checks

1,300 new seeds of `TestMirrorSeeds` passed after those changes (`-seed 200010000 -seeds 5000` and `-seed 200020000 -seeds 1500`), before the last change to packs without a header.
One earlier seed failed outside the mirror: a server kept a segment whose write had met a full disk, although a pack had replaced it. That costs only space.
No test covers a bucket with TLS, versioning or restricted credentials, or the upload of a revocation list.

## Left open

- `mirror read` searches a log's packs in order. A catalog of the mirror, which reads during a restore need anyway, would remove that.
- `mirror verify` replaces a damaged map or revocation list without naming it, and ignores a damaged `generation` record while its twin is valid.
