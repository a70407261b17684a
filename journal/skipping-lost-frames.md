# Reading beyond a lost part

**Problem.** After a restore, a writer [acknowledged frames that no reader returned](bugs/audit2-2.md), since R30 ended a writer at its first gap.

| Option | Result |
| --- | --- |
| The writer notices the restore, and takes a new ID | It needs a new signal from the servers, races with the parts in flight, and leaves stored frames unreadable |
| **The reader skips, if it accepts a loss** | Chosen. Neither writers nor servers need to know of the restore |

A part is skipped under the proof with which a read failed before: a later part states its receipt, and four scans in a row lack it. One proof covers every gap below that count, since a
restore of one chain of many leaves a gap every few parts. A gap without such a statement may be a part in flight, so it still ends the writer's frames. That leaves the last window of a writer that never sent another part.

## Where the next frame starts

A part of v0.6 says whether its frame continues, but not whether it starts one. After a gap, the last piece of a lost frame looks like a whole frame, and returning it would be a wrong answer.

| Evidence | Result |
| --- | --- |
| A new flag | The heads and readers of v0.6 refuse it, so it would need another format of the cluster map |
| A run of one frame | v0.6 accepts that, but not in a part that continues |
| A first piece that is shorter than any of v0.6 | One more append and receipt for each large frame |
| **A padded varint** | Chosen. v0.6 reads the same number, and stores attributes unchanged. It costs one byte |
| **Runs of frames, or fewer than 4,096 bytes** | Also used, since no release cuts a shorter piece. So small frames of v0.6 are all returned |

A frame of v0.6 with 4 KiB or more that follows a gap has no such proof: a writer with another window stores the same part as a last piece. It is omitted and reported.

## A writer whose first part is lost

Only part 1 names the predecessor, and states the receipts of its last window. The first version let a writer without part 1, an *orphan*, wait for nobody. A tester, a model, then got
[runs out of order](bugs/fixstreams-incomplete-read-reorders-spool-runs.md) and [stranded frames](bugs/fixstreams-restore-strands-intact-frames-of-spool.md).

| Option | Result |
| --- | --- |
| Repeat the predecessor in later parts | v0.6 refuses that, and it helps no stored frame |
| Only prove the gaps of held writers in the same scans | It orders the first case, if all parts are found in one scan. The stranded frames stay. It is also done, since it saves four scans for each run |
| After a waiver, pass every gap that lasts four scans | It would omit a part in flight, which is then acknowledged |
| Pass the gaps that precede the waiver | A killed writer's spool may still fill those, and damage to a spool has no waiver |
| Treat each part before the orphan's earliest as one of its predecessor | Built in 99094fe6, and undone. It returned the stranded frames, but [omitted parts in flight of an unrelated writer](bugs/fixlate-orphan-omits-frames-of-unrelated-writer.md) |
| The same, only after a waiver | A paused writer or a killed one's spool can still fill such a gap |
| Store part 1 on each chain that the run uses | Up to 8 MiB per chain at each start, and a new way to route an append |
| A hash of the predecessor in the writer's ID | Exact, but the trail ends at a short run that is wholly lost. Not built |
| A sum of the runs and parts before it in the writer's ID | Built at 0397a909, and undone. It returned the stranded frames, but [a copy of a spool made followers omit frames silently](bugs/spool-link-of-clone-omits-frames.md). It also left an ID only 32 random bits of 72 |
| **The orphan waits for the proofs of earlier gaps, and passes none without a stated receipt** | Chosen. The stranded frames stay, and are named. A refusal is better than a false omission |

**No design returns all stranded frames safely.** Take a stored part after a gap, and no stored statement of that gap's receipt. Either a restore has lost the missing part, or it is in flight or in a spool, and will be acknowledged.
The cluster has the same bytes in both cases, so a reader withholds in both, or omits an acknowledged frame in the second. A statement follows the receipts, and so the stored part: a restore's recovery point can always lie between the two.
Three exact statements would only narrow the case, and were not built:

| Statement | Why not |
| --- | --- |
| A copy of the last part with the final count, at the end of a run | The chain that has the original answers with that, and stores nothing. A killed writer sends none |
| A part of its own that names the last one, on each chain that the run has used | It needs routing to a given chain. A reader of v0.6 keeps it for ever as an incomplete frame, with a hole in its position |
| The last runs of the spool, in a blob under another prefix, at each start | It helps only after that spool's next start, and no writer without a spool. It needs a second prefix for each stream |

The withheld frames are named, `cat` exits with 14, and their receipts still read them.

Orphans start one at a time, the earliest first, and only when no other writer has a frame. Limits:

- The order between an orphan and its predecessor rests on the heads' clocks, if both have gaps. A backlog's runs are only a round trip apart, so a writer that has started earlier gets 1 s of tolerance. Two runs can still be reversed by a larger offset, or by one above the time between their first stored parts.
- A gap in the predecessor's last window withholds its later frames. A fix needs the predecessor in more parts than the first, in an encoding that v0.6 accepts.
- Nothing shows lost parts at the very end of the predecessor, so the orphan's warning says that there may be some. If a backup restores them, a reader that has passed the orphan returns them late.
- If the predecessor ends inside a frame, a read after a waiver fails with `data lost` after all frames.

## Positions

A position has the skipped parts, once the next start of a frame is known. An earlier entry would let a resumed reader take a piece for a frame. Leaving them out
would return a part that is restored later, but out of order, and each resumed reader would repeat the proof and the warning.

The cluster has no numbers of frames, and a lost part may have held any count. So a report names parts, and the location of a neighbor, which the writer's acknowledgments map to a number.
