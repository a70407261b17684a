# Full notes of earlier releases

The [changelog](../CHANGELOG.md) keeps each release's data checks and upgrade steps. These are the other notes, as they were written at the time.

## v0.5

### Costs in speed

- **A receipt waits until the commit is recorded**, which takes a second sync and round trip. Appends are slower, and a batch can take 4 KiB more in a segment.
- A repeated write confirms each copy, with one more round trip and read per member.
- A start scans each cataloged segment that is untrimmed again, as after a restore from a backup.
- Keyed appends follow the chains' shares by forwarding, which takes three commits on two chains.
- `put`, `sync` and `compare` send one more request per file and chain. On a network filesystem they always wait 2 s. On tmpfs and overlayfs, `sync` and `compare` hash each file twice more.
- `get` syncs each file's directory. `sync --marker` syncs each uploaded file, and the run's filesystems each second once the marker exists. A command that reads a pipe takes 50 ms longer.
- `sync --marker` can send one request per file if its `NAME` is reserved for another marker.
- `sync --marker` stores no marker if its resolved directory or a parent becomes a link while it runs. Start it again with the new path.
- `cat` needs 160 bytes of `$TMPDIR` per blob, and up to 300 per key.
- Without TLS, a client's start takes one more round trip, or 1 s if half of its endpoints are silent.
- While readers delay a server's heartbeats or commits, it paces them for about 30 s. On a filesystem without `RWF_NOWAIT`, such as tmpfs, cached reads wait in the disk's queue.
- With a round trip of 0.75 s or more to the registry, a server's first read after its start or a change of the cluster map times out and is repeated.
- An epoch change makes one more registry transaction, and waits up to 4.5 s for it if the chain is down. If the registry's syncs take about 1 s, a failover takes about 4 s longer. Servers test their links, and reread the cluster map every 10 to 15 s. Registry nodes reread their keys and logs. A spare writes to each disk every 30 s.

### Costs in availability

- **A new idempotency key, and the retry of a pinned append, get `unavailable` while the chain cannot prove that the write is absent**, as after a crash of a whole chain with one server still down.
  That can take a repair or an operator. Plain appends go on.
- A repeated write gets `unavailable` with fewer than 2 confirmed copies. It or a comparison can get `overloaded`. A gateway takes about 20 concurrent repeats of objects of b6cd9d4, or with a lost blob.
- While a chain is stalled, a read or listing of its last committed batch gets `unavailable` after 1 s. The time budget of a fail-over grows from 14.3 to 14.5 s.
- If every member of an epoch is declared lost or has lost a log disk, its seal stays provisional and `verify` fails until `declare-lost range CHAIN --waive-proof`. That needs every running server upgraded.
- An existing waiver applies again only once every server of its chain has answered after the upgrade. A later loss in a waived pack answers `data_lost`, also in listings, until `--waive-proof` is repeated. Each waiver of a pack reads its summary and the indexes in its lost blocks.
- In a log of an earlier release, up to 10 MiB after a header that no running server has intact are `unavailable` while a server is down or not upgraded.
- While a last copy is unreadable, `verify` and `declare-lost range` fail with `unavailable`, until its disk works, is replaced or is declared lost. `verify` also fails with `unavailable`, not `data lost`, if damage remains on every server but all records are readable.
  Both commands also fail while an intact batch of a segment counts as damaged. A server without space for a repair scans the damaged batches every 10 s.
- A member with a failed or much slower link, or without a writable log disk, leaves its epoch. The chain then writes 2 copies, or is read-only with one member.
  A third member returns only once no log write of it hangs. After repeated failures to admit a second one, appends resume up to 2 s later.
- After a start, a server counts as no complete copy, and `missing_bytes` is unknown, until it has opened each of its files. Nor does an old server with a failed disk count.
- A replaced server leaves the map only once three others are complete, so `replace --wait` also waits for drained servers. `drain` counts no server that is being replaced.
- `replace`, `add-spare` and `add-chain` refuse a server that is full, cannot read the cluster map, has a failed or missing disk, or has lost all its log or archive disks.
  `add-chain` needs a chain with at most one silent server.
- The first handover waits until no client of 40110fd or earlier has been seen for a day, unless the chain is exhausted or has weight 0.
- While a chain is down, `GetBucketLocation` takes up to 10 s, and s3fs can take an absent bucket for an existing one. `sync` with a wildcard marker needs every chain to start and to bind names.
- `sync --marker` needs new idempotency keys in each pass that creates a name. So it cannot finish a run on a full cluster, even if only the marker is missing, and can fail while a seal is provisional.

### Changed

- A pinned append skips a full chain instead of failing with `no_space`, once that chain proves that it has stored no attempt.
- A seal omits an unacknowledged batch above 64 KiB that a surviving member lacks, and its client sends it again.
- `cat` reports the stored times, which can go backward. With `--position-file PATH` it locks `PATH.lock`, and exits with 1 after a closed pipe.
- `append`, `write` and `reserve` exit with 11 and name the range if they cannot print the receipt. `cat` exits with 11 without a usable `$TMPDIR`, or if its position is locked.
- The head refuses a malformed manifest, and one above 128 KiB. A stored one is listed as `unreadable`. The name `.chainstore` needs an `admin` token.
- An S3 copy or completion that fails after its 200 ends with an `<Error>` document, not an aborted connection.
- Without the registry, `--format-only` only marks the directories. The server formats the empty ones after the last-copy check.
- `rebuild-registry` accepts a destroyed chain if all of its servers are passed to `--lost`, with `--accept-data-loss`.
- A server's only log disk is `failed` after 3 failed writes or a hang of 10 s. `status` reports failed links, unusable spares and registry nodes that disagree.
- The status page calls the padded length of the log "Log size". Free space counts a shared filesystem once, and a member's failed archive disk no longer makes it 0 B.
- A node whose stderr is blocked queues 1 MiB of log lines, and drops the rest.
- `chainstore check` and the independent checker excuse no second copy of a key or a pinned append. Remove `hides_records` from your fault records.

### Formats and interfaces

| Where | New |
| --- | --- |
| Cluster map | `waived_epochs`, `waiver_version`, `fallback_epoch` |
| Projections | `log_disks`, `emptied` |
| Data directories | The files `salvage`, with the field `waiver_scopes` and its `intact_runs`, and `rates`, and a copy of a reused segment's footer. For a damaged pack, substitute blocks and fields in its catalog row. A registry node's `name-copy` |
| Deployment directory | The files `initialized` and `finished`, and `former_servers` in `inventory.json` |
| Stored by `sync --marker` | Blobs under the prefix `NAME/.sync-marker` |
| Stored by S3 | An upload's record `outcome`, and the metadata keys `:upload-id`, `:u` and `:marker-rest`. An old server lists a directory marker of about 1,000 bytes under a shortened name |
| Protocol | Request types 26, 62 and 63, two targets and a flag of a comparison, a write's pinned flag, and writer IDs that are bound to a prefix. Optional fields, among them `is_fenced` in `no_space`, `requires_all_runs` in a lookup and its response, `waiver_scopes` in a damage report, and `is_log_unwritable` and `counts_failed_disks` in heartbeats |
| JSON output | `lost_epochs` in `verify`; `simultaneous_peaks`, and a seal's `lost` and `has_witness`, in `status`; `truncated_prefixes` in `usage`; `unreadable` in `ls` |
| Go client | Fields for those, `Client.ComputePartsChecksum`, `Client.EndsVersion1Object` and `Checksum.Combine` |

### Fixed

Besides the above:

- A server counted as a complete copy after a backup with an open segment was copied over its data directory.
- A blob that imitated a log batch could replace other bytes after one damaged sector. In a log that an earlier head wrote, a peer's intact copy now takes precedence.
- A chain could stop although two of its servers were healthy: after a one-way cut, an MTU mismatch, failing fetches of its last batches, a blocked stderr, a drain of its only member,
  a member's loss of the registry, or a server's return while the registry was at its quota.
- Intact data counted as lost after a read error, a failed or full disk, a lowered `--segment-size` or a verify request inside a batch, and while a pack was being installed.
- While an unused file of a pack was unreadable, a repair could overwrite its last valid copy of a block with a damaged one. `verify` reports such a loss.
- If a truncated segment was restored from a backup without its catalog, the server ignored the restored batches, and could cut them off. A start now also measures each segment that can reach a gap.
- On a full chain, `declare-lost range` could include the intact batches of a segment after a read error or a truncation.
- A repair of a pack that waited 10 s for another task or for a peer marked its healthy disk `failed`.
- A segment that ends with an uncommitted batch was never repaired off a failed disk. Listings stayed `unavailable` after `declare-lost range --waive-proof`.
- With TLS and a round trip of 0.35 s between the servers, a restarted one did not rejoin. At 1 to 1.5 s, their chain was read-only.
- `declare-lost disk` for a member's only log disk made its chain refuse appends with `no_space`. Such a server now leaves the epoch and raises an alarm.
- After a crash of a whole chain, one read-only log disk caused a new epoch every 5 s. With an archive disk, its server could rejoin and block a later seal.
- A resumed upload failed while a chain of its earlier blobs was down. `sync` checked only one of several markers, and none after its last pass.
  `sync --marker` merged two runs that overlapped or reused a directory. `sync --dry-run` exited with 0 where the real pass is refused.
- A failed S3 completion hid its upload, and a repeated one with `If-None-Match: *` got 412 for its own object.
- An `append` token could not repeat the `put` of some objects of b6cd9d4. The audit log omitted an S3 listing's prefix, and the token of an expired URL.
- `verify` did not repair blobs that had been merged beside a pack with a lost block. `replace --with` ignored a second spare, and now refuses it.
- If a pack lost an index on every server, `declare-lost range` could stay `unavailable`, and a waiver let the keys of readable blobs take other bytes. A waiver also covered later losses in the same pack, also on a server that joined afterwards.
  A waiver also hid an object whose index was intact in another server's copy of a damaged block, and covered later losses in a pack that had been restored before the waiver.
- A cached index hid its loss from `verify` and `declare-lost range`. Damage to a pack now evicts its cached indexes, so an object that only a cache could locate reads `data_lost` before the next restart.
- A power loss soon after a restart, or a crash of the first start, stopped the registry. A node did not notice damage to its write-ahead log while it ran, and did not start with damaged name files.
- A server did not start with a damaged catalog MANIFEST, or with one hung or damaged disk. It overwrote the identity of another disk at a disk's path.
  A hung archive disk could stop all archiving, and block appends on a filesystem without `RWF_NOWAIT`.
- A damaged `cluster-map` or one missing archive disk blocked `rebuild-registry`, and running clients did not reach a chain that was rebuilt with `--lost`.
  `--format-only` refused a disk that was declared lost just before its server stopped.
- `drain HOST` skipped its check for a server that was being replaced, `undrain` could retire a server, and a repeated `declare-lost disk --wait` did not wait.
- Plain appends failed after `add-chain` or ignored a chain that was no longer full, a large backlog stalled the client, and a long-lived client got `no_space` although a chain had space.
- `read` and `ReadTo` could write part of a range that is not wholly written. A lost payload blocked the keys that shared its batch.
- `get` could leave zeros, destroy another local file, widen a file's mode, or be undone by a power loss.
- `sync` could follow a link out of its directory, drop settled versions, deadlock, or name a file that a power loss had emptied. `compare` could miss a writer.
- After its source filesystem stalled, `sync --watch` ignored the marker for ten times as long. It now pauses for at most 10 s, so it scans a large tree more often.
- A failed `PutObject` or `StageObject` wrote to its checkpoint after it had returned. It now waits for a running `Write`, even beyond its deadline.
- One token could break other scopes' appends and listings, or take a server's memory. An old server that could not read the map accepted revoked tokens,
  and so did a restarted one for up to 12 s.
- A pack whose end was damaged on every server blocked repair, and a rebuild of the catalog dropped its intact blobs. Ranges that a lost index hides there read as `data_lost`, also after a waiver.
  If its header was lost too, repeats of its keys stayed `unavailable` after the loss was declared.
- A repeated upload did not restore one damaged byte in the manifest or an index blob of a large object.
- A pack that was damaged on every server was not restored from the leftover segments of several servers, or from the blocks of a server's second file of it. An archived segment could stay on a log disk for 6 hours.
- One damaged registry node could stop a chain's epoch changes, or halt it. Without TLS, a registry node could join another cluster. A forked map version left slots unavailable.
- A rolling restart failed a large append from a slow uplink. A member with a link of 8 Mbit/s delayed appends by 18 s. A middle server's slow link removed the healthy head or tail.
- After `rebuild-registry`, the lost ranges and waivers of a destroyed chain applied to its new epochs.
- A member that accepted no connection kept its role. Clients failed on slow links, behind a silent name server, and among many silent endpoints.
- `ReadTo` and `Cat` delivered their read-ahead after cancellation. `cat --follow` paused after an outage, and a resumed `Cat` could keep every older blob in memory.
  `cat --position-file` repeated or tore blobs with a slow consumer or a full disk, and skipped them with a closed stdout.
- `init` could give a disk to another server, or change a running server's address. A spare given by address could share a host with its chain.
  A repeated `add-chain` could fail, and a failed `token create` broke `token list`.
- At the registry's quota, one pause of a member stopped its chain. A handover could fail requests while a chain did not reach the registry.
- `usage` could omit an acknowledged write, an instrument of a truncated table, or one with a write time in the future.
- The fsspec module aborted downloads after 300 s.
- A write without a receipt could become a permanent `data_lost` range.
- A server could change a peer's disk that was mounted over its own, and called a read-only disk healthy. A lack of file descriptors counted as damage.
- A repeated upload did not restore lost bytes on a full chain, at a truncated segment's end, or in a small object with metadata. `put` did not say why a restore failed.
- `verify` ignored deleted projection and map files, and `declare-lost disk` refused a spare's disk. A conditional S3 completion or copy that lost a race got 403.
- A forked cluster map dropped revocations and added chains, hid such a chain from `cat` and `files`, and blocked `rebuild-registry`. A destroyed chain blocked `add-chain` and the slots that it had handed over.
- `get --overwrite` dropped a file's access control list, and overlapping `get` commands failed. `cat --position-file` repeated blobs after SIGHUP.
- `status` gave false statements or failing remedies for stopped, full and replaced servers and for unformatted disks, and omitted a spare's failed disk.
  For a server without a log disk, it showed 0 B free for the chain, and advised a format but no remount. For a full member without an archive disk, it advised `add-chain` instead of `drain`.
  It also showed 0 B for an absent server's failed archive disks, called an archive disk failed beside a read-only log disk, and did not name exhausted inodes.
- The capacity warning added peaks of different times, and vanished when a chain restarted. `Status` has the new field `SimultaneousPeaks`.
- A hung log disk left reads unanswered and stopped repair, and its server could be readmitted while a write still hung.
  Without an archive disk, repair filled the log disk, and retries of archived keys failed.
  With one, a nearly full log disk stalled its chain for a minute after each large append.
- Automatic replacement chose a spare that was down, was full or had a failed disk, and retired a running server after a registry outage. One paused server slowed the revocation of many tokens.
- Two failed registry nodes of five could keep a server from reaching the other three, which stopped epoch changes.
- A spare that did not reach the registry never joined its chain. Restarting registry nodes copied a damaged leader, and were never repaired.
- A removed head with a full disk kept answering `no_space`. Requests waited for a former owner of their slot.
- S3 refused long directory markers, and stored chunk framing as content for self-contradictory requests. s3fs took every bucket for existing, and the audit log omitted the source of a copy.

## v0.4

### Changed

- A server with one disk uses about half the CPU at moderate load, unless `GOMAXPROCS` is set or io_uring is forbidden.
- Servers open up to 9 more connections to a neighbor, which speeds up appends between machines. With many writers, an append may wait 5 ms for its batch.
- The log overwrites spare files, which speeds up its syncs. They take up to four packs of a log disk, and count as free space.
- New data follows the chains' free space.
- Overload leaves fewer copies without a receipt. A queued append that is unlikely to meet its context's deadline fails earlier.

### Added

- An S3 interface: `--s3`, `s3-port` and `admin token export-s3`.
- A full chain hands its object names and idempotency keys to chains with space. `status --json` has `slot_count`, and the metrics `chainstore_chain_slots`.
- `admin set-weight`. `status` warns of too few chains for the recent peak.
- `usage`, also as `Client.Usage`, over HTTP and on the status page. An upgraded server first counts its old data in the background.
- An audit log.
- The token role `read-append`, and several `--scope` flags per token.
- `status` and the status page show free space, and the safe remedy for a problem with its host.
- `epochs --from`.

### Fixed

- The status page stayed green on a frozen server, showed unknown sizes as zero, and lost the scroll position. A stuck repair showed "106752 days left".
- Reads or a returning server could slow the archiver until appends waited for seconds. A declared loss kept its whole window on the log disk.
- In a browser, errors were JSON, a listing that was cut off looked complete, and the Objects link refused a scoped token.

## v0.3

### Changed

- `--timeout` and `Config.Timeout` count only time without progress. Under overload, appends wait in the client instead of failing, up to
  `Config.MaxPendingBytes` (1 GiB). Raise it if one `Client` has more data in concurrent calls.
  In Go, give a call a context deadline to bound it.
- `put` chooses blobs of 1 to 8 MiB by the measured throughput.
- `put` stores a file's modification time, and `get` restores it.
- `put` writes checkpoints to `~/.local/state/chainstore`. `put -r` takes files in directory order, not by name.
- A failed `get` of over 1 MiB keeps its `.chainstore-*.partial` file for the next attempt.
- Only unscoped `admin` tokens see revoked token IDs in the cluster map. The registry keeps the last 8 maps.
- Every object's `ETag` changes, so caches fetch it once more.
- One core's SHA-256 rate limits the `put` or `get` of one file.
- A repeated `put` or key makes the servers read the stored bytes. A forwarded key therefore waits for its blob's chain.
- With fewer than 3 members, a file of an unknown epoch is `unavailable` instead of `invalid_argument`, because its receipt may be valid.
- A refused server certificate is `unavailable`. It is `unauthenticated` only if the client trusts none of its endpoints.

### Added

- `sync` stores a directory while an instrument writes it, and `compare` proves that the local copy can be deleted.
- The client commands build for Windows and macOS, with example services. They have not been run there.
- `--since` and `--until` for `ls` and `cat`, `cat --position-file`, `time` in `cat --json`, and `GET /v1/blobs/{prefix}`.
- `put` and `get` resume within a file. In Go, use `WithCheckpoint` and `StageObject`.
- `put --bwlimit`, `ls --sha256sum`, `copies` in `put --json`, and `Client.CompareObject`.
- New objects store their SHA-256, which `ls --json`, `put --json`, `Object.SHA256` and HTTP show. `Client.MatchObject` compares content with an object.
- `verify`, `admin declare-lost range` and `Client.ListLosses` name lost files and objects. A repeated write can restore them.
- HTTP answers WebDAV's `PROPFIND`, for rclone.
- `status`, metrics and alerts show the registry's quota and quorum.
- `--version` prints the commit.

### Fixed

- Near capacity, a pause started a lasting overload, and many appends were stored twice. The fix needs upgraded clients.
- `append`, `put`, `get` and `cat` failed, or sent bytes twice, on links of up to 100 Mbit/s.
- Clients kept opening connections while a chain lacked a member.
- A slow or stalled client delayed the others, and HTTP dropped steady slow readers. Clients now share a server equally.
- On hard disks, readers and `verify` delayed appends for seconds, and got healthy members removed. Abandoned reads kept running.
- `put`, `get`, a keyed append and a retry accepted other bytes with the same length and CRC-64 as equal.
- A repeated `put` or keyed append succeeded although its bytes were lost on every server.
- An acknowledged range could read `unwritten` and be written again, if every member crashed just after the receipt and each copy was damaged.
- A repeated write could report `copies: 3` although one copy was damaged or missing.
- A seal could count a copy that a concurrent repair had written and that was never read back.
- `put`, `append` and `write` could store a file that was still being written.
- HTTP stored the wrong bytes for `?offset=` on an object and for chunked HTTP/1.0, and ignored false digests, trailers and `If-Match`.
- `cat` of an object's name returned the blobs of all upload attempts, or nothing.
- On a filesystem that ignores letter case, `get -r` could replace one object with another.
- `cat` could reorder sequential `append` commands.
- `ListObjects` with `Delimited` was empty if `StartAfter` named the listed directory or one above it.
- An `append` token could download objects of up to 64 KiB in its scope.
- Token expiry did not end an HTTP transfer, a connection without a token stayed open, and a token given as a path was printed.
- A server with an expired certificate failed all appends of its chain.
- A lagging server that started first after a registry rollback halted its chain permanently. Upgrade its servers, then
  rebuild the registry; no receipt is lost.
- Registry nodes formed no quorum with `HTTP_PROXY` or `HTTPS_PROXY` set, or with `--listen IP` and a certificate for a DNS name.

## v0.2

When you upgrade from cf6c063, also check these:

- `cat` needs space in `$TMPDIR` for a large prefix.
- `status` shows a chain without space as `full`, not `read-only`, and words its problems differently. `status --json` keeps its fields.
- `server --format-only` refuses if the server may have had the last copy.
- These are errors: an empty `--scope`, `--idempotency-key` or `Idempotency-Key`; a leading `/` for `ls`; a comma in a size; an HTTP read with
  `?offset=` or `?length=`; a `multipart/form-data` upload.
- A client's first write waits until its timeout while no server listens.
- An old Go client gets `copies: 2` for a keyed append whose chain was full.
- A registry node's `--listen` port serves only gRPC, once the node has caught up. etcd's `/health` and `/metrics` are gone.
- Repair, scrubbing and `verify` use all disks at once, and a damaged block is overwritten in place. `--scrub-rate` defaults to 10MB per disk.
- Repair is faster, and may double the mean commit latency. `repaired_bytes` counts a batch once it is stored or discarded.
- Upgrade every node before you use the new `admin rotate-authority`.

It fixed these defects:

- A keyed append beside a full chain, or a pinned one after a timeout, could be stored twice. The first could also overstate `copies`.
- A server could discard a last copy, or wrongly answer `data_lost`, when a disk fault coincided with damage on the other servers.
- An unmounted or hung disk was not reported as `failed`, and a chain with two full members could become read-only.
- A large cluster that restarted at once could need over 15 s to accept appends.
