# Syncing a running instrument's directory

[run-identity.md](run-identity.md) describes how two runs are kept apart. It also removed derived names from runs with a marker.

## Problem

`put -r` during a run stored half-written and temporary files for ever, and stored `CopyComplete.txt` before the data. A transfer
that was killed at 85% started again from zero. Nothing told the user when the local copy could go.

## Resuming an upload

A checkpoint has one line per stored blob: its content offset, its pointer and a tag of its bytes. The upload always reads the whole
source again, and skips a blob if its tag matches and its head can still read it. Staging is the same upload without the manifest.

| Option | Verdict |
| --- | --- |
| Save the SHA-256 state, and seek past the stored part | Rejected. Only timestamps would vouch for the skipped bytes, and a memory mapping need not change them |
| Compare the running SHA-256 at each blob boundary | Rejected. A rewritten header, as in HDF5 or a Zarr shard, would invalidate every later blob |
| Compare the pointer's CRC | Wrong for records that end in their own CRC (journal/equal-content.md) |
| A second SHA-256 per blob | Sound, but doubles the dominant CPU cost |
| GMAC under a random key per blob (chosen) | Two contents of 8 MiB share a tag with a probability of at most 2^-109 |
| Idempotency keys instead of local state | Each blob would be sent again to be compared, and would wait for one chain |

So an appended log sends only its new bytes, and a changed header one blob. Lines are independent, and their checksum covers the
cluster ID and the name: a torn, damaged or foreign line is ignored, and two processes need no lock.

### Blobs that commit without a receipt

`TestRunsAreSyncedThroughFailures` exceeded its limit of 1.1 times the source under load. I listed every blob of every object with its checksum
and commit time. Of the 155 MB, 2.3 MB were log headers and manifests, and 9 to 14 MB were second copies. They had committed at a kill, or just after
the outage: the uploader had timed out, and the resumed servers then read its requests from their socket buffers.

| Option | Stored / source, 4 copies of the test on 4 busy cores |
| --- | --- |
| Record only receipts | 1.105, 1.090, 1.071, 1.070 |
| An idempotency key per blob | Not built. A key waits for one of the initial chains, so blobs would neither leave a stalled chain nor reach a new one. It costs a catalog row |
| Record the request ID first, and ask the heads for its outcome | 1.054, 1.045, 1.041, 1.025 |
| Also leave that ID unacknowledged (chosen) | 1.026, 1.020, 1.020, 1.017; with 6 copies, 1.014 to 1.025 |

My wrong guess was that a head can always find a request ID. The index forgets acknowledged ones, and a call that timed out acknowledged its own.
So these blobs have their own writer, which is replaced after a failure. A found blob is not sent again, and an older head costs only the second copy.
The price is a second local sync per blob. An append that moves to another chain can still leave a copy.

### Local state

A blob counts as in flight until its line is synced. Files below 96 MiB keep their lines in memory for the first 250 ms, so a tree
of them causes no local sync on a fast link. `put` does not fail if the state directory does.

`get` has no state but its partial file, whose name follows from the content. It keeps the leading blobs that have the manifest's
CRCs, and then reads the finished file once more for its SHA-256. If that differs, it starts again.

## When a file is complete

No rule can know that a closed log will not be reopened. Only a marker can, so with one no name is bound before it.

- **Binding reads everything again.** Trusting the timestamps of staged files would store the marker sooner, by the time to read the run
  from the local disk. But the second read also finds mapped writes and lost blobs, and a name is permanent.
- **One open file delays all names.** Binding the closed ones first would make progress. But an early marker beside an open log means that the
  instrument is still working. Waiting can be undone with `--exclude`, and an early version cannot.
- **Temporary names are deferred, not excluded.** Otherwise `compare` would need a hidden exception. Those left at the marker are stored.
- **A derived name ends in the content's SHA-256,** not in a counter or a time. An `append` token cannot list, and this needs no state.
  `compare` accepts it, or a run without a marker could never be deleted. With a marker it is a failure.
- **The settle time of a path doubles with each wasted upload,** up to 64 times. Illumina rewrites its InterOp files in every cycle.
- **Age comes from the change time,** because copy tools set old modification times. Once the watcher is running it uses only its own
  clock, since a file server's may differ.
- **Only a listed, regular file is the marker.** The first gate opened for anything but "does not exist": a directory, a link or a failed `lstat`.
  And `final_summary_*` matched `final_summary_1.txt.tmp`. Each bound the names during the run.

Without root or `CAP_LEASE`, and on NFS, another account's idle writer is invisible. `compare` then proves only the bytes that the file has at present.

A writer that crashes leaves a closed, quiet, half-written file. Without a marker or a temporary name, that is stored.

## Watching

A scan is the authority, and notifications only shorten the delay: a network filesystem sends none. The scan pauses 40 times as long
as it works, in batches of 1,000 entries, so its load is even. An index of 16-byte fingerprints spares a restart from reading stored files again.
A single pass without a marker, the pass after a marker, and `compare` do not use it.

Patterns use `gobwas/glob`, whose `**` is rclone's. Of 44 comparisons with rclone 1.73, 40 selected the same files. In the other 4 rclone
departs from its manual, which I followed: it takes `[!a]` for `!` or `a`, and `--include 'd/*'` misses `x/d/c`.

## Measurements

`benchmarks/sync.sh`, on an otherwise idle 32-core VM with one disk: 8 files of 250 MB, and 50,000 of 4 KiB (5,000 for rclone).
The cluster has 2 chains. MinIO has 4 drives with 2 parity shards, so it writes each byte twice where a chain writes it 3 times.

| | Large, MB/s | Small, files/s |
| --- | --- | --- |
| `put -r` before checkpoints | 958, 923, 756 | 28,500, 30,000, 28,500 |
| `put -r` | 1,079, 896, 723 | 31,400, 31,200, 25,200 |
| `sync` | 1,032, 826, 803 | 31,200, 30,900, 28,900 |
| `sync --marker` | 1,076, 834, 776 | 24,600, 22,700, 20,100 |
| rclone, 4 transfers (its default) | 634, 508, 539 | 669, 532, 492 |
| rclone, 32 transfers | 941, 716, 814 | 1,118, 801, 855 |

- `sync` reaches 92 to 115% of `put -r`. With a marker, small files reach only 73 to 80%: it lists the tree three times, and probes each file for writers.
- Measured again after the survey became cheaper: `sync --marker` stored 24,400, 24,700 and 25,200 small files/s, and `put -r` 31,700, 32,400 and 30,800.
  **That is 76 to 82%, and misses the target of 90%.** The gap is about 0.4 s per 50,000 files; the two extra listings are sequential, which is the likely cause.
  On 4 cores of a loaded machine, with tmpfs, it reached 85, 93 and 96%.
- The request line has no measurable cost: `put -r` of 4 large files ran at 857, 934 and 935 MB/s without it, and at 943, 941 and 896 with it.
- Small files are 28 to 59 times as fast as rclone. **Large files miss the target of 2 times:** 1.5 to 1.6, and 1.0 to 1.2 against 32 transfers.
  On tmpfs `sync` reached 1,099, 1,052 and 1,052 MB/s.
- A 1 GB file's object existed 1.2, 1.4 and 1.3 s after its settle time.
- Watching 1,000,000 files in 10,000 directories for 180 s took 2.1, 2.6 and 2.5% of a core, and at most 179 MiB including the upload. That ran on a loaded machine, on tmpfs.
  While waiting for a marker, with files too small to stage, 3 simultaneous runs each took 2.1% of a core and 43 MiB.

Not tested: NFS, SMB, a real power loss, and the unit under a running systemd.
