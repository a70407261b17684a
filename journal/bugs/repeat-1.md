# repeat-1: a reader that resumed after a restore repeated a blob (narrowed, still open)

- **Found by:** a model that tested restores under load. It is a wrong answer: `ResumeFrom` promises to omit duplicates, and `AllowIncomplete` allowed only omissions. No data is lost.
- **Trigger:** A plain append moved during a stall, so two chains stored it. A reader returned one copy, that copy was lost in a restore's gap, and the reader resumed with `--allow-incomplete`.
  Frames are not affected, since a position has their writers' numbers.
- **How it showed:** `cat` exited with 0 and returned the other copy. The script repeated 3 of 30 blobs in each of 3 runs. Its control, a restart, repeated none in 3 runs.
- **Cause:** A position had only file ranges for blobs. `restorePosition` lists them to learn the request IDs, and a lost range has none. The other copy was in no range, so it looked new.
- **Fix:** Two of the options below, each of which covers what the other misses.
- **Test:** `TestResumedCatRepeatsNoBlobWhoseReturnedCopyIsLost`, `TestPositionHasNoCopyOfABlobThatWasNotProcessed`.
- **Cost:** Up to 2.7 KB in a position, 8 bytes for each blob of the merger's window, and one allocation for each blob.

| Option | Result |
| --- | --- |
| Keep each returned request ID in the position | Exact, but a position would grow with every blob, instead of every file |
| Keep each writer's numbers | It would grow with the writers, and each `append` command is one |
| A sketch of the returned IDs, from which a listing is subtracted | It has a fixed size, and fails for a loss of more blobs than that, which a restore's gap usually is |
| Omit a blob that is older than the position | It omits intact blobs: a new one can have an earlier time. An omission is worse than a repetition |
| Refuse a position that has a lost range | Exact, but the reader must then start again, and repeats every blob |
| **Add the ranges of dropped copies to the position** | Built. It covers every copy that appears before the position's last blob is returned, and closes a hole in its ranges. A copy counts only if the position has the other one, so a time range loses nothing |
| **Keep digests of the last 256 blobs** | Built. It covers a copy that appears later, as on a quiet prefix, since a position changes only with a blob |

**What is left:** A copy that appears only after the position's last blob, when that is more than 256 blobs after the returned copy, and the returned copy is lost before the reader gets another blob.
That needs a reader that stops during the stall. No position of bounded size is exact there: a copy may appear after any number of blobs, and only the lost record and the position could have its ID.
`TestResumedCatRepeatsNoBlobWhoseCopyAppearsLongAfterIt` shows it. Copies that a position of v0.6 has passed are added with its next blob.
A position now counts the parts of its [forgotten writers](../forgetting-writers.md), and is refused if one is lost. The same count for blobs is the refusal of the table: it would stop every reader of a restored prefix, for a copy that nearly none has.
