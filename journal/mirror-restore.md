# Repair and restore from the mirror

## Problem

The [mirror](mirror.md) could only return ranges by receipt. Servers called a block lost although the mirror had it, and nothing rebuilt a chain.
A prototype that sealed the restored logs finally answered `unwritten` for the later receipts, returned a short stream, and let a name take other bytes without any decision.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a server reach the mirror? | The agent polls each server for tasks, and sends each result as a request | A listening agent: it needs a certificate of a new kind, an address in the map and an open port at the second site. Reversing a connection: it bypasses the check of the token on each request, and needs its own liveness test |
| What marks a gap? | A list of logs and lengths in the map. Their seals stay provisional until the existing waiver makes their ends unidentified losses | A second kind of loss. A projection that the command appends: a reinstalled chain is already running, and the command would race with its proposers |
| And a last epoch without a log? | Its seal is made provisional too. It stands for the epochs that the mirror lacks | A special case in each proof. Handovers, waits and usage counts already respect provisional seals |
| What about finally sealed ranges that the mirror lacks? | They are ordinary missing ranges, which `declare-lost range` declares | Declaring them in the restore: a late upload could no longer fill them before the operator decides |
| Where does a log with holes end? | At its last mirrored batch | At the first hole, which discards verified batches. A read of the stream fails either way |
| Who commits the gap? | The command, in the registry | A server: a cluster with one chain has none left |
| What does a new generation hold? | Its own metadata, and a list of ancestors whose data it includes up to fixed lengths | A full upload takes as long as the restore. Including the ancestors' projections would let a returning agent fork the history |
| Who downloads? | Of the servers that lack something, the one with the lowest name, until its deficit has stood still for 45 s | The head: it may be the one that lacks nothing, or whose disk is full |
| How are the chains made consistent? | Each log is scanned from the last checkpoint on, and ends before the first object of a slot that the restored handovers do not give it | Making one chain's uploads wait for another's projections: an outage of one chain would stop the mirror of all. Keys are not examined, since the earliest binding decides anyway |
| What shows that the authority was replaced? | It is newer than the last epoch. That is a guard by the clock, and no proof | A fingerprint in the mirror, which every ordinary rotation would outdate |

## What the simulation found

- **A wait succeeded for data that a restore had lost.** A position beyond a waived seal counted as mirrored, since the shortened log was complete. The checkpoints showed it. A server now answers `data_lost`.
- A corrupted upload of a chunk beyond the seal blocked the waiver for ever. The restore had read and ignored it, but the agent only listed it. The agent now reads one chunk before it reports that it holds a suspected range.
- An agent that had fetched the map just before a restore polled the dead servers for ever. It now asks its endpoints and the spares when a chain is silent.
- A server completed a pack with the zeros of a damaged object, although chunks had those batches. Such a read is now refused, so it fetches the batches.
- A restore whose first write was corrupted left a generation that stopped every repetition. A generation without data is now skipped.

On real processes, the command waited for the new epoch at the old servers' addresses. A wait that was blocked on a provisional seal succeeded after the waiver;
it now compares the waived epochs too. A retried append waited up to 8 s for the report of a hung mirror, which it does not need (R25).

## Measurements

`benchmarks/mirror.sh`, three runs each. One chain, its agent and a directory store on tmpfs, with TLS, on **3 cores** of a shared machine, which a simulation also used at a low priority.
The copies last 1 to 5 s, so the start counts.

| Figure | From packs (340 to 420 MB) | From chunks (550 to 630 MB) | Target |
| --- | --- | --- | --- |
| First append after the restore begins | 0.4 to 0.6 s | 1.5 to 2.2 s | 60 s |
| Restore of the first server | 186 to 210 MB/s | 138 to 149 MB/s | |
| Restore of all three | 119 to 144 MB/s | 120 to 134 MB/s | |
| Repair of one server from its peers | 412 to 518 MB/s | 258 to 299 MB/s | |
| First server's rate, by that of peer repair | **41 to 45%** | **48 to 53%** | 80% |
| Bytes downloaded per byte | 1.03 to 1.14 | **1.92** | 1.2 |
| The agent during a restore | 3.0 to 3.6 core-seconds per GB; 660 MiB at most | 4.8 to 5.4; 869 MiB | |
| The agent during an upload | 5.4 to 6.0 core-seconds per GB; 255 MiB | 5.2 to 6.3; 764 MiB | 1 GB/s in 1 GiB |

A starting agent reads every chunk back once, which doubles that download. Chunks are only a log's recent end, so a large restore approaches the figure for packs.
The restore shares its cores with the agent and two more copies, which peer repair does not. It was not measured with a machine for each.

**The agent's CPU per byte is unchanged, and 1 GB/s was not measured.** In the benchmarks of package `repository`, ChaCha20-Poly1305 takes about 40% of an upload.
SHA-256 takes 37% for a pack, and copies and system calls 47% for a chunk. A CRC in place of the read-back's SHA-256 would save about 15% for packs, with a weaker comparison.

## Checks

- 1,800 seeds of `TestRestoreSeeds`, of a target of 20,000. In one, a pack's upload ended 30 s after its start, and after the operator had declared its range lost.
  The invariant exempted that case at first. [Later checks and measurements](mirror-acceptance.md) replace that.
- Ten runs of each restore of real processes under load: onto spares, onto reinstalled servers, and of the site.
- A block that three servers have lost is read and repaired within a test of 4 s, from a directory. It is also read from MinIO.

## Left open

- Stage 3: reads wait for the copy.
- `cat` does not resume a writer after a lost frame, and the restore does not list the objects with lost blobs.
- `--chain` refuses if the registry was rebuilt without the chain's epochs. Both forms need a deployment directory.
- A site's restore onto other host names runs only in the simulation and the rule tests. The simulation has no stale listing during a restore.
- The lag at a round trip of 50 ms was not measured, and the append p99 was not measured again. No metric has the gap or the bytes repaired from the mirror.
