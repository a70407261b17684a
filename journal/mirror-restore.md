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

On real processes, the command waited for the new epoch at the old servers' addresses.
