# The mirror against its acceptance figures

## Problem

After [stage 2](mirror-restore.md), a restore ran at half the rate of peer repair, 1,800 of 20,000 seeds had run, and nothing had measured a round trip of 50 ms, 1 GB/s or a large mirror.
`benchmarks/mirror-live.sh` now runs a load beside the agent, and can delay the agent's packets in a TUN device.

## Changes

| Change | Why | Gain by itself |
| --- | --- | --- |
| Four connections each for chunks and packs | One carries at most Linux's 4 MiB of send buffer per round trip, which is 80 MB/s at 50 ms. The simulation did not show that | See the lag. The other two changes do not touch that limit |
| A new pack's read-back is compared by CRC | SHA-256 took 21% of an upload of packs, half of it for the read-back. age authenticates the bytes, and the record keeps the SHA-256 for audits | Not timed alone; 10% by the profile |
| No private copy in the directory store, a reused buffer for pack reads, chunks decoded in place | Copies, page faults and zeroing took a third of a restore | Not timed alone |

Not built:

- **Deferring the verification of chunks in a restore.** A starting agent reads each chunk (R22), and the servers read it again; the restore command has read it too. Counting the servers' read as the verification
  would leave those ranges unmirrored in every report until the copy reaches them, days later, and so hide real lag behind a standing alert. With a timeout it would help only restores of a minute.
  Chunks are at most about one pack per chain, so the target of 1.2 holds once a chain has ten packs.
- **zstd without entropy coding** would save 7% on random bytes, and lose most of the compression of text.

## Measurements

All with TLS, a directory store on tmpfs, and old and new in turn.

**Upload and restore.** `mirror.sh` with 3 GB in packs of 256 MiB, on 16 cores of a quiet AMD EPYC. The third new run was lost: a benchmark before it had left the memory full. The times include the start of the agent.

| | Before | After | Target |
| --- | --- | --- | --- |
| Upload, MB/s | 587, 565, 438 | 929, 940 | 1,000 |
| Its core-seconds per GB | 4.8, 4.7, 8.2 | 4.0, 4.0 | |
| Its peak memory, MiB | 317, 548, 193 | 349, 406 | 1,024 |
| First append after a restore, s | 0.6, 1.0, 0.5 | 0.7, 0.7 | 60 |
| Restore of the first server, MB/s | 971, 696, 783 | 1,158, 1,085 | |
| That, by the rate of peer repair | 41, 32, 38% | **51, 46%** | 80% |
| Its core-seconds per GB | 3.4, 5.7, 3.6 | 2.5, 2.7 | |
| Bytes downloaded per byte | 1.05, 1.11, 1.03 | 1.05, 1.06 | 1.2 |

A restore of 2.7 s includes the agent's start and up to 1 s until the server's next pass, so its steady rate is higher. A longer one was not timed.
A live load of 1 GB/s was not reached: with mixed blobs on 4 chains, the cluster itself took only 400 MB/s on 32 cores. The agent stayed below 890 MiB, with waits of up to 5.6 s.

**Lag.** The p99 of `mirror wait`, which is the slowest of 49 or 61 calls, at 100 MB/s in blobs of 1 MiB. Everything shared 3 cores of a busy machine, also the delay device.

| Case | Before, s | After, s | Target |
| --- | --- | --- | --- |
| 50 ms, no pack during the run | 23.6, 12.6, 26.0 | 2.6, 4.0, **6.5** | 5 |
| The same with SIGKILL of the tail | | 15.3 | 20 |
| 50 ms, packs of 256 MiB | 16.5, 21.4, and a run without a result | **12.2, 8.5, 15.7, 16.1** | 5 |
| The same with SIGKILL of the tail | | 11.4, 10.1, 13.9 | 20 |
| The same with eight connections | | 13.2, 13.4, 15.2 | |
| No delay, packs of 256 MiB | | 3.9 | |

Eight connections did not help, so the window is no longer the limit. Two causes seemed likely (see the second attempt): packs yield to chunks only under `--max-rate`,
and a range that the archiver has packed first waits for that whole pack. Small packs make the second far more frequent than the default of 4 GiB.

**Append p99** at 20 MB/s of mixed blobs on those cores, in runs of 5 s: 11.5, 10.5 and 10.8 ms without an agent; 10.0, 11.5 and 11.0 with one; 10.2, 11.3 and 11.2 with a paused one.

**A cycle's cost.** With 100,000 further packs and records in the store (sparse files for 430 TB), the agent took 40 ms of CPU in 8 s with one append per second, as it did without them. Its start took 3.2 s instead of 1.4,
and its resident memory was 295 MiB instead of 177. One run each. The start and the daily audit do grow with the number of packs, and a decade's 7.5 million were not tried.

## Second attempt

**The lag was mostly an artifact of the benchmark.** On 32 cores, with 10 for each case, it was no better than on 3: a p99 of 10.0, 4.2 and 6.6 s with default packs, and 15.3, 13.0 and 15.5 s with packs of 256 MiB.
So my guess of CPU shortage was wrong. A log of each fetch, on 3 cores, showed that the *first* chunk on new connections took 1.4 to 5.4 s, and later ones 0.2 to 0.5 s. By then the archiver had packed that range, and the wait was for a pack on equally new connections.
The loopback's MTU of 65,536 caused that slow start: with Ethernet's 1,500, the first chunk takes 0.7 s. `mirror-live.sh` now sets that. All runs use BBR; the namespace was not permitted to select CUBIC.

**Pacing was a real fault.** Each chunk was paced by the *rest* of its gap, so 100 MB took 1 s instead of 0.4 s. A gap is now paced as a whole. A gap of one chunk, as at the average load, is paced as before.

Lag at 100 MB/s and 50 ms, on 3 cores of a busy machine:

| Case | p99, s | Median, s | Target |
| --- | --- | --- | --- |
| MTU 1,500 alone; default packs, runs of 12 s | 2.3, **5.5**, 2.1 | 1.7, 1.7, 1.6 | 5 |
| With the new pacing, in turn with those | 1.7, 1.6, 1.7 | 1.3, 1.3, 1.3 | 5 |
| The same in runs of 20 s, on a busier machine | 2.6, 2.8, 1.8 | 1.8, 1.9, 1.4 | 5 |
| Packs of 256 MiB (the first run took only 86 MB/s) | 3.2, **6.1**, 2.2 | 2.2, 2.0, 1.6 | 5 |
| The same with SIGKILL of the tail | 7.3, 6.7, 6.3 | 1.9, 2.3, 1.6 | 20 |
| The same in 14 runs of 10 s | 5.2 to 12.8 | 1.6 to 7.0 | 20 |
| That with MTU 65,536 and the old pacing, in 8 runs of 20 s | 13.0 to 17.6 | 4.8 to 10.9 | 20 |

One of three runs of the last case on 32 cores had no result after 60 s, and left no log. None of the 25 runs with SIGKILL in this table repeated that, and its cause is unknown.

What remains: a range that the archiver packs before the agent has fetched it waits for that whole pack, 2 to 3 s for 256 MiB. No run above completes a default pack, for which that would take 16 times as long,
but which the archiver also needs 16 times as long to write. Fetching the range from the pack was not built, since a hard disk needs up to 2 s per MiB for that. Nor was a second chunk in flight: one at a time carries about 150 MB/s per chain at 50 ms.

**One agent at 1 GB/s.** Blobs of 1 MiB on 4 chains, without delay or the new pacing. The agent, 12 servers and the load shared 32 cores of an AMD EPYC. Its host was busy: the cores waited 110, 362 and 62 s during the three sets of runs.

| | Default packs, 12 s | Packs of 256 MiB, 8 s | Target |
| --- | --- | --- | --- |
| Appended, MB/s | 999, **574**, 944 | **862, 826, 828** | 1,000 |
| Lag p99, s | 2.6, 7.8, 4.8 | 7.2, 8.8, 8.2 | |
| Agent's peak memory, MiB | 888, 889, 887 | 886, 886, 890 | 1,024 |
| Its core-seconds per GB | 5.2, 6.2, 5.6 | 8.8, 9.2, 8.8 | |

So the agent kept up with 1 GB/s of chunks in the one run in which the cluster took that much. With packs too, every byte travels twice, and that is **not shown**: the cluster did not take the load, and the lag was higher.
A backlog of 8 GB in packs went up at 1,577, 1,529 and 1,552 MB/s, in 652, 878 and 609 MiB.

**The restore still misses its target.** Those 8 GB reached the first server at 945, 1,382 and 1,381 MB/s, which is **36, 44 and 42%** of peer repair (2,640, 3,124 and 3,281 MB/s), with 1.07 bytes read per byte. The first append took 0.9 to 1.1 s.
A longer run did not help, as I had expected it to, since peer repair gained as much. A server has 4 jobs per fast disk, and each block that it requests from the mirror also waits for a poll, and is read, decrypted, checked and encrypted again: 3.1 core-seconds per GB.
More jobs for the mirror were not tried. The agent's memory is already near its limit, and 1.4 GB/s already exceeds a link of 10 Gbit/s.

**The manual's restore page**, followed by a model that had written neither stage, after SIGKILL and erasure under 20 MB/s on 2 chains. `mirror read` decided what was mirrored, and each receipt was read before and after the waiver.

| Restore | Receipts before a `mirror wait`, exact | Later and mirrored, exact | Not mirrored, `data_lost` | Other answers |
| --- | --- | --- | --- | --- |
| A reinstalled chain | 395 | 186 | 34 | 0 |
| The site | 301 | 146 | 53 | 0 |

A full bucket had been tested only with a mock. `TestMirrorWaitNamesAFullBucketAndRefusedCredentials` now uses MinIO's quota. With the new pacing, 3,000 new seeds of `TestRestoreSeeds` and 2,000 of `TestMirrorSeeds` passed.

## What the seeds found

The first 6,000 new seeds of `TestRestoreSeeds` had five failures, and later ones a sixth kind. None lost a mirrored byte or answered wrongly. The fixes changed the schedules, so the first five were not repeated on their own.

| Seed | Finding | Change |
| --- | --- | --- |
| 827004448 | Repeating the restore of a chain that had no epoch asked the operator to power off the *new* servers | It succeeds without a change. `TestRestoreOfAChainWithoutAnEpochCanBeRepeated` |
| 827004872 | A checkpoint named an empty epoch whose projection the mirror lacked. A restore skips it, but it would have replaced the usable ones | A position needs its projection. `TestPositionInAnEmptyLogNeedsItsProjection` |
| 827005765 | With 23 incomplete logs and a slow store, each `data_lost` took a minute, since the logs were searched in turn | 16 are searched at once. No test bounds that time |
| 827000521 | Checker: a late upload arrived between the read of a lost receipt and the write to it, which got `written` | That passes if the range then reads as the receipt |
| 827004691 | Checker: a site's restore discarded the seal that had committed the mirror's last batch, which then counted as uncommitted | A gap's length counts as a watermark |
| 827202224 | Checker: a late upload filled a part of a waived range, which ends the waiver, so `cat` failed with `data_lost` | The operator repeats the waiver, and the manual says so |

The servers do copy an upload that arrives after the declaration of its range, so the invariant no longer excuses one (`TestR26UploadAfterTheDeclarationOfItsRangeIsCopied`).
The first test of `--allow-incomplete-mirror` on real processes found an [endless upload](bugs/mirror-upload-loop.md).

11,000 further seeds ran with the fixes of the product. Two failed, 827202224 and 827209354, both by a late upload in a waived range. Both pass on their own schedules with the repeated waiver.
