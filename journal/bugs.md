# Bugs found up to 785233b, and what found them

[bugs/](bugs/) has one file for each later bug. Every review and independent check was done by a model.
The simulation's frequencies are in [simulation.md](simulation.md). Each bug has a regression test unless marked.

## Lost data or wrong answers

| Bug | Fix | Found by |
| --- | --- | --- |
| `sync` bound names to early versions if the marker's path was a directory, a link, excluded or not examinable, or if its wildcard matched a temporary name | The marker is a regular file that the survey has listed | Trying the instrument page |
| `put -r` stored a leftover `.chainstore-*.partial` file. A later `get -r` could overwrite its copy, and rename it to the download's target | Trees and `get` refuse that name | Review of a changed test |
| The instrument page stopped the service even if `compare` had failed (no test) | It stops only after a success | Trying the instrument page |
| A key was stored twice, with other bytes, when a pause made the head's lookup in a pack time out and its peers were paused too (R4) | A lookup that a disk's queue refused is `unavailable`, not an unproven miss | Simulation, 2 of 100 overload seeds |
| A repeated key got a receipt for 2 copies while one existed: patching a pack on a lost disk changed nothing and reported success (R2) | It fails unless the pack was replaced | Simulation, 1 of 2,000 seeds with faults at the steps of a pack |
| A pack transfer resumed in a file that had its final name. After a kill, recovery adopted the unsynced blocks as a durable copy (R17) | Recovery syncs a pack before it adopts it | Simulation, 1 of 400 seeds with faults at the steps of a pack |
| `data_lost` for a block with a different flipped bit on each server, until repair merged the copies (P1) | The read merges them too | The same seeds, 1 of 80 |
| With every pack destroyed, two servers each had half of the batches in other files, and neither could fetch the other half | A restore asks the peers for all their files | The same seeds, 1 of 600 |
| `verify` missed damage in a pack's summary, which no batch's bytes depend on | It verifies the pack's blocks | Simulation, 8 of 400 seeds |
| The archiver took the end of a segment that it was evicting for a pack boundary, so members had different packs | An eviction only delays its window | Simulation, 2 of 100 seeds |
| Listings gave a file's smallest size over several indexes (P3) | Merge order | Recorded workloads on real processes; the simulation |
| After a transient read error, a restore replaced the last copy with zeros (P1) | It is abandoned if any local byte was unreadable | Simulation |
| A restore ignored an intact file that the catalog did not name (P1) | Such files are a last source | Simulation |
| A member with batches beyond a gap counted as heard, so a final seal could cut them (P1). A flaw in R12 as first stated | It stays pending until it reports with the last member | Listing R12's clauses for mutants |
| A member that could not read its last batch during a seal counted as heard (P1) | Not heard until the batch is read or proven damaged | Independent check, by review; later 2 of 35,000 seeds |
| A disk that failed during start-up was skipped by recovery, then counted as present (P1) | It is read first | Simulation, 1 of 50,000 seeds |
| The same kind: a disk whose reread ended in mid-report made that report count | Disks must be accounted for before and after | Looking for the kind |
| A restore deleted an old segment file whose other bytes were a last copy (P1) | Such a file is left to reclamation | Simulation, 1 of 100,000 |
| A seal counted a batch as damaged although another local file had it | Every local file is read | Simulation, 1 of 100,000 |
| `data_lost` during a read error, or for a copy outside the catalog. The simulation had been relaxed to accept both | Every file is searched; an error gives `unavailable` | Independent check |
| `data_lost` while repair moved the last copy to a server that had already answered | Two searches must agree | Simulation, 1 of 25,000 |
| A restore whose index write failed deleted its finished file, whose fetched batches could be the last copy by then (P1) | The file stays | The simulation's deletion invariant, 39 of 3,000 seeds |
| `data_lost` for a batch that a failed write had stored after all: the catalog called the file fully indexed | Recovery examines the file of a failed write | Simulation, 1 of 25,000 |
| Verification counted padding that only the page cache had, after a truncation and a failed sync | It syncs a closed file that is longer than its extent; [storage-faults.md](storage-faults.md) | Simulation, 1 of 100,000 |
| After a lazy unmount under a running server, `ENOENT` proved absence, a restore could replace the last copy with zeros (P1), and segments went into the mount point | Absence is confirmed against the identity files | Review; the store's combined fault test |
| A catalog rebuild dropped a range that another local file had, so the server was heard without it (P1) | A rebuild ends with recovery of all disks | Review, twice independently |
| A catalog rebuild that began and ended within one seal report could hide a range (P1) | The count of removed extents must be unchanged | Review |
| Damage counted as proven if a restore moved the intact copy during the scan (P1) | The files are listed before and after | Review |
| A disk with a projection that start-up could not read counted as complete for a registry rebuild | It does not count | Review |
| Damage that was found while a disk had failed was forgotten when it recovered | It is kept | The store's combined fault test |
| `server --format-only` formatted a server whose disks were all unmounted, which could make a seal final without the last copy | It asks the registry and the chain | Rereading the docs' warnings |
| An empty `--scope` gave a token for every name; an empty idempotency key meant none, in the CLI and HTTP | Refused | Rereading the safety options; a new-user walk |
| HTTP ignored `?offset=N` on a `GET`, and stored the multipart envelope of `curl -F` | 400 | A new-user walk |
| `status` could show an old cluster map, advised declaring a lost server lost, and called a chain that served no reads `read-only` | It asks the server with the newest map; one classification of health | A test; the runbook walk; merging two classifications |
| Recovery adopted a torn copy of a batch before its valid one | Intact batches first | Storage fault matrix |
| Recovery accepted a batch without its last padding, and `verify` did too | Sizes round down | Storage model test; the simulation's disk comparison |
| The CLI replaced invalid UTF-8, so different names and keys became equal | Refused | Independent check |
| A cluster map could give one slot to two chains | Validation | Unit tests |
| `--format-only` declared an unmounted disk lost | Refused | Review of defaults |
| A client without TLS sent its token; DNS rebinding could read a loopback cluster | Refused | Review of defaults |
| A keyed append was stored twice beside a full chain | The chain logs a forward first ([deduplication.md](deduplication.md#a-redirect-is-two-steps)) | Independent check |
| A pinned append was stored twice by a retry that was still waiting in the head when its call timed out | The head refuses an acknowledged ID ([deduplication.md](deduplication.md#a-retry-that-outlives-its-call)) | Simulation, 1 of 5,000, once the checker counted stored copies |
| A redirected key's receipt counted the owner's members, so it could claim 3 copies of 2 | The owner states 2, and the client asks the blob's chain | Independent check |
| `--format-only` skipped its last-copy check when the registry did not answer | The server runs it before it listens ([operator-safety.md](operator-safety.md#formatting)) | Rereading the docs' warnings |
| A crash between such a format and its marker skipped the check for good | The marker comes first | Independent check, by review |
| A seal report could claim a damaged batch, if a catalog rebuild adopted an older file just after the read-back | The read-back is repeated | The store's combined fault test, seed 3028021 |
| rclone skipped directories with a colon in their name | Links that it resolves | Tool tests |

Most of the P1 bugs are one kind: a server said "I have nothing more" when it had not managed to look. Seed counts hid them well.
The first 16,000 clean seeds were followed by five more data-loss bugs, of which seeds found three. The simulation now checks such
statements against the disks ([simulation.md](simulation.md)). Review still found more of the later ones than seeds did.

## Availability

| Bug | Fix | Found by |
| --- | --- | --- |
| A received pack waited forever for a segment that a concurrent fill had opened in its range, so the member never finished repair | It never waits for an open segment | Simulation, 1 of 400 seeds |
| A head's lookup inside a hung archive disk held its claim, so the write and all its retries failed (R18) | The read runs on its own task, and a peer answers | Simulation, seeds with only background faults |
| Repeats of one key confirmed their original one at a time, each with many seeks in a pack, for over 15 s (P5) | The claim ends once the original is found | Simulation with hard disks, 2 of 500 seeds |
| A segment that had lost its index and a batch beyond its final seal was never archived, since only that index names its catalog rows | The catalog is rebuilt | Simulation, 2 of 2,500 seeds |
| A segment with damage beyond its final seal was never archived, and one with a torn end stayed on the log disk for 6 hours | Only committed bytes count; the last pack of a log starts reclamation | Simulation, 5 of 400 seeds |
| Healthy heads were evicted for a hung disk: a write that began after the clock was read was measured as the uptime | A start in the future counts as zero | The status page under load; a soak |
| 9,000 clients collapsed to 2,000 appends/s | [client-overload.md](client-overload.md) | `bench` |
| After a restart of 1,000 servers, waiting appends resent their payloads so often that no chain formed (P5) | A circuit breaker and a shared poll rate; [scale.md](scale.md) | 111 machines with fast load machines |
| A client whose short calls overlapped never closed a dead connection (P5) | It is closed after 6 s | Simulation, 1 of 70,000 |
| Clients never left a chain that answered, but seconds late | [scale.md](scale.md) | 20 chains on separate machines |
| After a restart of 1,000 servers, the retries of waiting appends kept every chain down until the load ended (P5) | A circuit breaker per chain; one poll rate per client ([scale.md](scale.md)) | Load machines with spare CPU |
| 1,000 servers starting at once kept the registry from forming; `status` called them unreachable | Backoff; paced requests | 111 machines |
| A rejoining registry node took 6 s to vote; hedged requests overloaded a starved registry | Local read; adaptive delay | Timing restarts |
| Seals stayed provisional: after one read error in recovery; for a retired member; after a format while the other disks were unreadable | Reread; [membership.md](membership.md); the identity records the format's path | Simulation |
| A retired server's removal raced with a 2-member epoch, whose seal then waited for it | It is put back into the map | Simulation, 1 of 100,000 |
| Repair, and later a timed wait, slept for the length of a backward clock jump, which Go's monotonic clock cannot make | One clock reading; the timer decides | Simulation, 3 of 200,000 |
| One unrecoverable batch blocked the repair of later segments | Repair goes on | Simulation, 1 of 50,000 |
| A restore could not use a peer with a gap, and went on with an inverted range | Zero-filled reads | Simulation traces |
| `verify` left damage over a link that had just healed, or a broken idle connection, and counted damage beyond a seal | Retry; reconnect; clamp | Simulation |
| Another program took the freed main reserve, so no epoch could be stored | 16 reserve files | Real full ext4 and XFS |
| Pebble write errors ended the process; two start-up crash loops | The catalog moves to another disk | Reading Pebble's source |
| Clients at the descriptor limit could keep peers from linking, and HTTP was not counted | A shared limit and a reserve | Review |
| A directory that was unreadable at start-up stayed missing until a restart (P5) | It is reopened every second | Simulation, 1 of 100,000 |
| A disk on which `statfs` also hangs was never declared failed | Space is measured in its own task | Review |
| Restores whose index write failed kept one more segment per attempt. The fix that keeps that file caused it | One file is kept | Independent check |
| After a restart of 1,000 servers with the registry on shared 2-core hosts, appends waited 18.6 s (P5) | One proposer per chain, a later first poll, no background dials; [registry-restart.md](registry-restart.md) | Separate machines |
| A client's first write failed after 2 s of a full restart, although its timeout was 30 s | Writes wait for servers that are not listening | Separate machines |
| All clients of a saturated chain left and returned together; with every chain marked, appends went to a stalled one | [load-spreading.md](load-spreading.md) | Separate machines; review |
| A catalog rebuild replaced an extent that a concurrent restore had inserted, whose stale rows then failed that server's lookups | The rebuild skips it | The store's combined fault test, seed 2017017 |
| Two full members could not store a seal's extension, which left a read-only lone survivor | That copy may use the free-space margin | Independent check |
| A transfer fetched a batch that a seal or a retry had stored meanwhile | It skips stored batches ([repair.md](repair.md)) | Tracing a failed scenario |
| Three faults in those fixes: `verify` could use the margin too; a damaged length made a transfer repeat forever; a repeated key waited its whole timeout for the blob's chain | Only `Fill` uses it; a transfer without progress leaves its source; a limit of 1 s | Independent check, by review |
| The scrubber read 4 times its configured rate | Read-ahead ends with the range | A timeline of `scenario repair` |

## Still open

The README lists the [open bugs](../README.md#known-issues). These seeds failed and have no confirmed fix. A seed's schedule changes with the code,
so its passing at a later commit proves nothing.

| Seed, at commit | Bug |
| --- | --- |
| 12400243, 5074420 | [seed-6](bugs/seed-6.md) |
| 12401426, c1402c4; 16061712, f739b3b; with an unconfirmed cause: 14004302, 5be14a0; 16034871, ce646b4; 16043024, abb6862 | [seed-7](bugs/seed-7.md) |
| 14001540, 3a07730 | [K8](bugs/K8.md) |
| 14017926, 2207d63 | [record-7](bugs/record-7.md) |
| 70, 74f1f0df | Retries missed P5 by 1.7 s, while two packs that were damaged on every server were restored. Why that took 14 s was not examined |
| 18013062, 8673fc72 and be346cd | Like [reply-1](bugs/reply-1.md): pinned appends timed out while a seal waited for `declare-lost disk`. Why the checker did not excuse them was not examined |

Two limits are by design:

- If every member loses a batch and its mark or commit record, the log ends before that batch ([record-1](bugs/record-1.md)).
- A registry rollback that the servers repair is logged, and [raises no alarm](simulation.md#no-alarm-for-a-registry-rollback).

## Tests that were wrong

Each replacement was checked by a model that did not write it. [test-changes.md](test-changes.md) has the changes after 785233b.

| Test | Change |
| --- | --- |
| The simulation's loss guard | It three times allowed a loss outside P1. It now refuses those |
| The simulation's loss guard, again | It counted a file microseconds before the restore that had replaced it deleted it. That deletion now fails, and the run must still recover everything |
| The simulation's loss guard, a third time | Seed 2525058 flipped a bit in a restored copy between its rename and its directory's sync. The guard did not see that file yet, so the deletion of the old copy did not fail as above. No server can detect damage that follows its last check |
| The simulation's operator | It repeated a replacement whose new server had already left the map, and did not format a disk that an old backup left empty |
| The simulation's operator, again | In seed 2618780 a disk missed the other's format, and knew the lost disk under an earlier ID. The operator declared the ID from before the loss, so a seal stayed provisional. It now declares the disk that is missing at that path, as the command does |
| The simulation's P4 monitor | It dated a request by the last byte of the write that contained it. In seed 2555301 the server had the request 5 ms before the epoch changed. Each request now has the time of its own last byte |
| The simulation's checks of reports and deletions | As first written, they counted repair copies whose write had failed or was in progress |
| The simulation's `data_lost` exemptions | They hid a bug and were removed |
| A running registry node had to rejoin a rolled-back majority | It does not converge, and R16 does not promise it. The test now checks correct answers and a rebuild |
| Certificate renewal | It dialed a registry node that had not started; it now waits for 3 voters |
| The simulation's check of a deleted pack | It ignored a second pack whose only damage was in its summary, although that reproduces every batch |
| Filling a disk | The append in flight when the disk fills has an unknown outcome; the next must get `no_space` |
| Interrupted repair, 1.023 against a limit of 1.02 | The counter included the unverified part of the batch that a kill interrupts. It now counts a batch once it is stored or discarded, and a deterministic test bounds the cost of a kill at the source ([repair.md](repair.md)). The limit and the cost are unchanged |
| A lost chain over HTTP | It assumed which chain held the end of the object, and now looks that up |
| Damage to every catalog file | It flipped a byte in the empty table of an interrupted compaction, and panicked |
| The simulation's check of the copy before a seal | It blamed a seal for covering a corrupt batch on the only member left, which the rule requires. The faults now spare the last other member |
| A chain fills up | A pinned append that was refused for space may have the code `unavailable`, if an earlier attempt crossed an epoch change |

### Expectations that changed with the behaviour after b6cd9d4

A model that wrote none of these changes reviewed each of them. In every row the old expectation no longer holds.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `TestR4RepeatedKeyRestoresALostBlock`, different sectors | A read now merges those copies | As strict. The case has damage that no splice repairs, and `TestR14ReadMergesCopiesWithDifferentLostSectors` has the old input |
| `TestLargeGetIsCompleteOrLeavesNoTarget` | A failed `get` keeps its partial file, to resume | As strict about the target, during and after the download. But it accepted any number of `*.partial` files and any directory; it now allows one hidden partial file. That file is reused only if it is the user's own, unlocked and has one link, and is published only with the object's SHA-256. Its name could collide with a stored copy of itself, which `TestResumption/partial_file` now excludes |
| `TestMergeHistories` and its mutant | It refused every conflict, although a branch without receipts can be discarded | As strict. `TestPlanRestorationKeepsEveryReceipt` refuses a conflict whose branches may both have receipts, `TestValidateHistoryRefusesGapsAndNewerMaps` has the other two refusals, and two mutants replace the one |
| `TestR12MemberWithRecordsBeyondAGapReportsAgain`, `TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional` | A member with a damaged copy stays pending, since its copy may complete another | The lists are still exact, and the reads unchanged. They no longer showed that losing the absent member ends the wait; `TestR12SurvivorsWithDamageDoNotDelayTheSealOnceTheAbsentMemberIsLost` does |
| `TestR12MembersWithDifferentBatchesThatNeverReportTogether` | A flipped bit no longer leaves a gap | Stricter: it keeps that case and adds a zeroed batch |
| Two `TestMerge` cases | Copies with different flipped bits can be merged | As strict. The old inputs must now merge to the exact bytes, and the same bit in every copy is still corrupt |
| `TestRepeatedKeyDoesNotWaitForTheChainOfItsBlob` | It expected a receipt for bytes that nobody had compared or could read | Its replacement had lost the time limit and the receipt. It now fails within the timeout, and gets the first receipt once the chain is back |
| `TestR4ForwardAndBlobOfAKeyExcludeEachOther` | A forward has no bytes to compare, so it gets no receipt | It had lost the receipt. The blob that follows the refusal must now get the first one |
| `TestR2RedirectDoesNotCountTheOwnersMembers` | The key's owner no longer acknowledges a blob of another chain | It had lost the repeated append. That refusal's bound blob must now have 2 copies |
| `putLargeObject` | Blobs have their own prefix | As strict: it still needs exactly one chain with the last blob |
| `TestDevRefusesInvalidStart`, `TestNodeRefusesInvalidStart` | A repeated flag is an error | Same messages. The case of four peers had become one of two; both are now tested |
| The storage model's delimited listing | It copied the bug: after `a/` it skipped the entries of `a/` itself | Stricter. A subdirectory that equals `After` is still omitted, since it is not greater |
| `TestStableReaderDetectsChanges` | A source that is open for writing is refused | As strict: the same changes, through a descriptor that is opened later |
| The fsspec listing | The recipe has its own module | Replaced by `check_fsspec.py`; refused and cut-off listings were added |
| The simulation's exemptions | One loss exempted a server for good, and a log message excused every duplicate | Stricter: an exemption names a batch or a key, and follows from the injected faults. A new fault changes what each seed draws |
| Eleven other mutant edits | The matched code changed | Every mutant keeps its name and its test |

### Tests that changed with archive disks and flow control

A model that wrote none of these changes reviewed each of them.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `TestAppendsLeaveCongestedChains` | A client leaves at a random time; 72 of 200 seeds miss the old deadline of append 50 | Too loose. The latest of 200 seeds is append 64, so the deadline is now 70, not 90. The uncongested case had shrunk to 10 appends, and has 60 again |
| `TestLargeObjectSpreadsAndIsNotUploadedTwice` | A new client starts with smaller blobs | It had lost the new client. `TestFirstLargeObjectSpreadsAndIsNotUploadedTwice` bounds its bytes |
| The stall timer's tests | Probes replaced that timer | As strict: exact delays, also after a pause and a large blob |
| `overload full-queue` | Connecting 2,000 clients could prolong the pause into a removal | The same limits, and more requests during the pause. It no longer passes through the public client |
| `pause-all`, 4 s | A backlog that drains on target still delays an append by 2.4 s after 15 s | The old expectation was wrong, but the exemption lasted the whole run. It now ends after 18 s; `links-4s` passes with that |
| The surge's base load | Under fair scheduling it had a backlog of its own | Accepted. The 5 s still start when the surge's last append returns, which has no limit, so read `last_surge_append_s` too |
| The scenarios' capacity | It was measured before scrubbing and indexing began | Accepted, as the measurement now matches the run. It lowers the offered load under a CPU limit by over a tenth |
| The simulation spares the last member that proves a corrupt batch uncommitted | R11 requires that seal | The check was wrong, but no test then reached the rule. `TestResolveCoversACorruptBatchOnTheOnlyMemberLeft` and a mutant do |
| `TestR7OnlyTheTailServesReads`, `TestDirectViewSendsOneRequest` | Earlier members return visible bytes | Stricter: five scripts, and five mutants that they kill |
| `TestRestoreKeepsItsNewFileIfTheIndexCannotBeWritten` | A flipped bit is repaired in place | As strict. After the truncation, only the new file has the bytes |
| `TestVerifyIgnoresDamageBeyondTheSeal` | Verification takes steps on each disk | The same exact values, summed over the steps |
| `TestWriteArchive` | It writes the fixture of version 2 | The fixture of version 1 is unchanged, and is also read after packing |
| The storage fault oracle | It decodes packs | As strict without packs. Damage to a pack unprotects its whole range, but only until its intact batches have settled |
| The mutant of storage seed 3028021 | The seed no longer reaches its case | A constructed test kills it |
| The simulation's R17 checks exempt a pack that a fault corrupted, a forked history, leftovers after a fault, and a deletion beside a pack with a damaged summary | They are new | Accepted. Deleting a last copy still fails the run, and the simulation kills its six R17 and R18 mutants. Nothing there bounds leftovers after a crash |
| `TestBadInputOnSockets`, the cancel frame in the access test | A notice may precede the response; a valid cancellation has none | As strict. `TestRequestIsCanceledByFrameOrByClose` has the valid frame |
| The budget's tests | Pools replaced it | Order, timeouts and the advancing queue have equivalents. One caller gets 200 HTTP streams instead of 250, as documented. The check that they return their memory and their share was lost, and is back |
| `TestDamagedCheckpointCostsOnlyTime`, `TestFailedUploadResumesWithAnotherBlobSize` | A checkpoint also records requests | The same exact byte counts, for the receipts alone. Neither damages a request line |
| `TestFullLogDiskSlowsAppendsAndMembersGetIdenticalPacks` | A restart can leave a second copy of a pack | As strict: the same bytes, and the copy must be reclaimed |

### Tests that changed with log reuse and handovers

The model that reviewed these again wrote none of them. Changes that only follow a new signature are left out.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `overload surge` | Its 5 s began when the last append had returned, however late | Stricter in when the 5 s start, and in the p99. It was weaker in its load: with a new 4 s deadline, only one case kept a backlog, and the base load could fail. The cases without a deadline are back at 300%, and no append without one may fail |
| The link-limited scenarios | The servers reach each other without proxies | As strict. Those links never had a limit |
| The scenarios' warm-up under a CPU limit, 3 s instead of 9 | The measured 20 s cover a segment and its index | Accepted. The offered load follows the measured capacity |
| The simulation's admission of damage | A reused file is longer than its batches | The same rule, with the synced length for the file's size |
| The simulation's ledger and its steps of archiving | A segment can become a spare file instead of being deleted | As strict: the rename passes the check of a deletion. Two invariants on old content are new |
| The in-memory filesystem | It truncates, and renames across directories | Stricter: a power loss can leave both names or neither. It assumes that a later write makes a truncation durable |
| The simulation's probes, and the fixture of the full-disk tests | The ranking follows free space | The same assertions, on a prefix that prefers its chain at any use |
| `TestSegmentOutlivesAPackThatWasDamagedBeforeItsReclamation` | The rename to a spare file must fail too | As strict |
| `TestIdentityHasVersion2BeforeTheFirstPack` | Recycling raises the version to 3 | As strict, and it requires 3 before the first recycling |
| "object in another chain's slot" in `TestHandleDecidesEachWrite` | It moved to the head's tests of slots | Stricter: it also checks the referral |
| `expectPendingMembers` in the rule scripts | The history keeps only provisional seals whole | Stricter: it also checks that the seal is final |
| The middle member's tests | A member also dials other streams | The same assertions on the chain's stream |
| `TestGroupsGrowOnlyWhileEverySyncIsSlow` | A group's size follows the sync's fixed cost | Exact values again, and one more step |
| `TestSeedsWithBackgroundFaults` no longer requires a failed disk | Its seeds reached one by chance | As strict. The seeds and the oracle are the same, and `TestSeedsWithLongHangsOfAnArchiveDisk` requires that path under that oracle |
| `TestRecordOfAPackIsCheckedOnTheDevice` | The flipped bit could share its block with an index | Stricter: only the payload's own check can now find it. If no bit is flipped, the test fails |
| `duplicates backlog` | Its processes start at a barrier, not at a time | As strict: the same load and limits |
| `TestCongestionMovesAreRareInUniformOverload` | A client may move again after 3 timely receipts, not 16 | It follows the constant. The bound of 6 moves in uniform overload is unchanged |
| `TestAppendToHTTPPortReportsWrongProtocol` | The first refusal is slow | Stricter |

## Found by the first long run of seeds with packs and reuse

| Seed, at commit | Fault | Fix |
| --- | --- | --- |
| 202532 and 304058, 7f9dd9e | Damaged old content on two members became a corrupt batch | [Only a header of that position counts](log-reuse.md) |
| 408291, 4901007 | A server received a pack, but could not read its summary. The other copies were then lost, and the range read `data_lost` beside the intact file | The disk counts as unread, so recovery adopts the file in the background |
| 414952, 4901007 | Full disks kept a chain from storing an epoch, and a rollback then removed it. Every server reported a failed adoption for good, so none proposed | A successful poll of the registry clears that state |

Two windows of the second kind remained: while a complete pack is being installed, and while the catalog has no space for it. See [K2](bugs/K2.md).

Seed 503333 failed at fb674bc: a write waited 10 s for a hung archive disk. [K14](bugs/K14.md) infers that the disk model caused it.
