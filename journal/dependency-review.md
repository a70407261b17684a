# Review against the dependencies

A model read the code against what it relies on. Only the faults were reproduced; every other verdict is from reading.

## Faults

| Fault | Source | Fix and test |
| --- | --- | --- |
| A thread that blocked on another disk also blocked the live log's write, against R18 | Linux `io_uring/rw.c`: `io_complete_rw` leaves the completion to the submitting thread | Only a server with one disk uses io_uring. `TestWriteAndSyncReturnsWhileOtherThreadsAreBlocked` |
| `RequireNew`, and so S3's `If-None-Match: *`, recognized its own object by its timestamp. Equal uploads in one clock tick both succeeded | No safety argument may use a clock | The request ID alone decides. `TestEqualUploadInTheSameClockTickIsNotNew`, `TestUploadIsNewAfterALostReply` |
| Over HTTP, concurrent equal uploads with `If-None-Match: *` all got 201. The manual only warned of it | RFC 9110, 13.1.2 | It uses `RequireNew`. `TestAPI` |

## No fault found

The last column says whether the source was open during the review. The other rows rest on the model's knowledge of the named interface.

| Code | Compared with | Why it holds | Source read |
| --- | --- | --- | --- |
| Ring writes | io_uring's links and cancellation | A short or canceled write is repeated with ordinary calls. A failed sync is never repeated. Buffers and the descriptor outlast the completion | In part |
| `RWF_DSYNC`, spare files | Direct I/O and `fdatasync` on ext4 and XFS | Only overwrites use it. Zeros are written, so no extent is unwritten. The old name is durably gone before the first overwrite. A reverted truncation restores the footer | |
| Direct offsets, stripes | R1, R10 to R13 | The tail commits only what every member has reported, and a sealed member reports nothing. A striped batch is verified whole | |
| Bundles | R11, R16 | A disk deletes entries only after its own bundle is durable. A damaged bundle shortens the history, which is fetched again | |
| Handover | R7, R8, R19 | A freeze follows final seals. A failure of an earlier owner is never absence. The confirmation starts before the search | |
| S3 | Signature Version 4, aws-chunked | Every `x-amz-` header is signed. The end of a body follows all checks. Copy sources, listings and uploads check the scope. Only a manifest's proven absence is 404 | |
| Registry | etcd 3.7.5: `applyCompare`, `applierV3Capped` | The comparison covers every key from the number on. Reads and the member list are linearizable. Nothing reads an old revision or watches. At the quota only writes fail | Yes |
| Catalog | Pebble 2.1.7: `AsyncFlush`, `flush1` | Without a WAL, memtables are flushed in order, and the channel closes after the manifest is updated | Yes |
| Ranges and conditions | RFC 9110, 13 and 14 | The order of conditions, `If-Range` and 416 agree. Two deviations are deliberate: `HEAD` honors `Range`, and an empty object ignores it | |
| Defaults | README, the user manual, `--help` | Each loss needs a flag or a command that names it. `put -r` fails for what it skips | Yes |

## Open

- Without `--marker`, `sync` names the first settled version of a file. If its writer reopens it later, that name keeps the shorter content.
