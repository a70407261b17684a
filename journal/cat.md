# One ordered stream from many chains

## Problem

A writer moves between chains, and listings of different chains happen at different times. One scan can therefore hold a
writer's blob n+1 and lack n. Gaps in the sequence prove nothing, because a client's other prefixes and failed appends
use sequences too.

## Options

- Sort one scan by (writer, sequence). Wrong for the reason above: `--follow` would emit n after n+1.
- Wait for gaps with a timeout. It delays every writer that has two prefixes, and is still wrong after a long stall.
- Scan twice (chosen). Blob n was acknowledged before n+1 was sent, so a scan that starts after n+1 was seen has n. A
  record is released one scan later, with all lower sequences of its writer. This needs no clock. The second scan lists
  only new ranges: `Cat` of one blob takes 5 ms.

Copies are dropped with a window of 131,072 to 262,144 identities. A fixed window alone would repeat a copy that appears
hours later when a provisional seal becomes final, so a record below the window causes a search of the earlier ranges.
Keys have no order and are all kept.

## Order between writers

Each `append` command is a writer, so a script's order rests on the heads' times alone. After a 2 s pause of a head, twelve
sequential commands came out as 2 8 10 1 3 5..., on one clock. The resumed head logged the abandoned attempts, and of two copies
the merge kept the one with the lower file name.

- Keep the copy with the receipt. A listing does not say which that is.
- Put the client's time in the record. It changes the formats, and instruments' clocks are worse than servers'.
- Keep the earliest copy (chosen). No copy precedes the call, and the one with the receipt precedes its end, so the earliest lies
  within it. Copies with one key and different writers need the earliest time in the key table, which is a second lookup and
  store for each key.

That did not fix `Follow`, which gave 28 before 27 in the mock cluster. One scan can hold blob 28 and lack 27, and the next released
only predecessors of the same writer.

- Also release every newly found blob with an earlier time. With a slow clock such a blob can be new, and its own predecessor
  still unlisted, which breaks the one order that needs no clock.
- Wait until no earlier blob is pending. One busy head with a slow clock then delays the other chains by its whole error.
- Wait for one more scan at most (chosen). Every true predecessor has been found by the second scan, and is releasable by the third.
  It adds one poll of 20 ms, and only when a scan finds an older blob. `Cat` without `Follow` still ends after two scans: a
  blob that it lacks had no receipt at the call.

## Speed

On tmpfs, on a shared 32-core machine, 200,000 blobs of 4 KiB on one chain:

| Version | First blob | MB/s | Client CPU |
| --- | --- | --- | --- |
| `ReadTo` of the same file, for reference | | 1,070 to 1,150 | 0.5 s |
| Listing pages in JSON | 710 to 730 ms | 640 | 3.5 to 3.7 s |
| Listing pages in the binary record format (chosen) | 310 to 320 ms | 850 to 870 | 1.5 s |

JSON decoding was half of the client's CPU. Blobs of 8 MiB on 4 chains gave 2,400 MB/s.

## Memory

The backlog was sorted in memory: 1.7 to 1.8 GiB for 6 million blobs, so about 90 GiB for 300 million.

- A streaming merge of the files. It needs a bound on how far a file's order can differ from a writer's, and a listing
  does not carry one: a writer's concurrent appends commit in any order, and heads' clocks differ.
- Repeated listings that each select the next part. Quadratic.
- Refuse above a limit. It leaves the largest prefixes, the ones that matter, unreadable as a stream.
- An external merge sort, with a hash table in a file for keys and writers (chosen). The stream is unchanged.

A blob now enters the window when it is released, not when it is found, and the merge drops copies of pending blobs.
Before, the second scan of any backlog above the window could trigger the search of all earlier ranges.

6 million blobs of 8 bytes from 4 writers, 2 chains, three alternating runs on a machine with a load average of 30. The
output had the same MD5 each time. The times only show that it is not slower.

| Version | Peak RSS, MiB | Seconds |
| --- | --- | --- |
| In memory | 1,764; 1,707; 1,838 | 25.6; 26.2; 26.6 |
| Temporary files | 212; 267; 212 | 23.2; 23.7; 21.5 |

The merger alone took 84 s and 238 MiB for 40 million records, and 28 s for 4 million with keys: a key costs three
system calls, and a disk read once the table exceeds the page cache. Sorting the keys would be faster, but `Follow` needs
lookups anyway. Nothing larger was run.

## Holes

`cat` of a file with 100,000 holes took 24 s, against 1 s for 10,000. Adding each found range copied the whole set, and the second scan sent one
listing per hole. Ranges are now merged once per scan, and holes that are at most 64 mean chunks apart share a listing. On a heavily loaded machine
the two sizes then took 0.9 and 5.1 s, with 0.3 and 2.3 s of client CPU.

## A stalled blob

The independent check found a blob behind others that were sent after its receipt. Its writer's previous blob had stalled at a paused head, and
the merge raised each blob's time to its predecessor's. Lowering the predecessor's time to its successor's keeps both orders.

## A position to resume from

| Option | Why not |
| --- | --- |
| A time | A paused head or a slow clock makes a blob visible later with an earlier time |
| An offset for each file | A write into an old hole lies below it, and writers' blobs leave in time order, not in offset order |
| A sequence for each writer | Each `append` process is a writer, and a key has no sequence |

The position is the set of ranges that were returned. It holds no identities: a resumed `Cat` lists those ranges again and passes them through the
merger without output, which restores its duplicate detection. Filtering the output of a plain `Cat` would repeat a blob whose earlier copy appears later.
The costs are one listing of the prefix for each start, and one range for each file, hole and duplicate.

HTTP sends the lines of `cat --json`. Base64 adds a third, but every language reads lines, and few read a multipart stream.

## Options that are off by default

Each changes what a caller of `Cat` gets, or its speed, so the caller chooses.

| Option | Gain | Why it is off | Turn it on | Used by |
| --- | --- | --- | --- | --- |
| `ReuseData` | No allocation for each blob | A slice that the caller retains would change | For large frames that are used at once | `cat`, HTTP and `bench` |
| `SplitFrames` | A frame need not fit into memory | An iteration can end inside a frame | If a frame may exceed the memory | `cat` and HTTP |
| `LowMemory` | About 16 MiB of live data for each call | It reads nothing ahead, and sorts on disk sooner | For many concurrent calls | HTTP |

Each option alone, in three alternating runs of a Go program that discards 1 GiB. It shared 5 cores of a busy machine with one chain on tmpfs, without TLS.

| Frames | Option | MB/s | The program's CPU, ms | Its peak memory, MiB |
| --- | --- | --- | --- | --- |
| 8 MiB | None | 1,653; 1,673; 1,867 | 851, 898, 782 | 89, 90, 101 |
| 8 MiB | `ReuseData` | 2,190; 2,018; 2,297 | 514, 570, 543 | 74, 82, 81 |
| 8 MiB | `LowMemory` | 848; 913; 844 | 1,072; 942; 1,014 | 39, 47, 45 |
| 512 MiB | None | 435; 298; 323 | 3,779; 6,418; 5,517 | 1,510; 1,514; 1,502 |
| 512 MiB | `SplitFrames` | 1,379; 1,314; 1,254 | 921, 883, 961 | 86, 65, 83 |
