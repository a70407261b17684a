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

Eight connections did not help, so the window is no longer the limit. Two causes are likely, and neither is proven: packs yield to chunks only under `--max-rate`,
and a range that the archiver has packed first waits for that whole pack. Small packs make the second far more frequent than the default of 4 GiB.

**Append p99** at 20 MB/s of mixed blobs on those cores, in runs of 5 s: 11.5, 10.5 and 10.8 ms without an agent; 10.0, 11.5 and 11.0 with one; 10.2, 11.3 and 11.2 with a paused one.

**A cycle's cost.** With 100,000 further packs and records in the store (sparse files for 430 TB), the agent took 40 ms of CPU in 8 s with one append per second, as it did without them. Its start took 3.2 s instead of 1.4,
and its resident memory was 295 MiB instead of 177. One run each. The start and the daily audit do grow with the number of packs, and a decade's 7.5 million were not tried.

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
