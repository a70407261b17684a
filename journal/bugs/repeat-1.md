# repeat-1: a reader that resumes after a restore can repeat a blob (open)

- **Found by:** a model that tested restores under load. It is a wrong answer: `ResumeFrom` promises to omit duplicates, and `AllowIncomplete` allowed only omissions. No data is lost.
- **Trigger:** A plain append moved during a stall, so two chains stored it. A reader returned one copy, that copy was lost in a restore's gap, and the reader resumed with `--allow-incomplete`.
  A waiver of a lost range should do the same, which was not run. Frames are not affected, since a position has their writers' numbers.
- **How it shows:** `cat` exits with 0 and returns the other copy. The script repeated 3 of 30 blobs in each of 3 runs. Its control, a restart, repeated none in 3 runs.
- **Cause:** A position has only file ranges for blobs. `restorePosition` lists them to learn the request IDs, and a lost range has none. The other copy is in no range, so it looks new.

None of these options was built:

| Option | Why not |
| --- | --- |
| Keep each returned request ID in the position | Exact, but a position would grow with every blob, instead of every file |
| Add the ranges of dropped copies to the position | It misses a copy that appears after the read, so the limit would remain. The merger would also have to report each copy that it drops |
| Omit a blob that is older than the position | It omits intact blobs: a new one can have an earlier time. An omission is worse than a repetition |
| Refuse a position that has a lost range | Exact, but the reader must then start again, and repeats every blob |

**Why it stays:** No small fix is exact. It needs a duplicate, the loss of all three replicas of one copy, and an option that accepts that loss.
