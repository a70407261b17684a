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

## Positions

A position has the skipped parts, once the next start of a frame is known. An earlier entry would let a resumed reader take a piece for a frame. Leaving them out
would return a part that is restored later, but out of order, and each resumed reader would repeat the proof and the warning.

The cluster has no numbers of frames, and a lost part may have held any count. So a report names parts, and the location of a neighbor, which the writer's acknowledgments map to a number.
