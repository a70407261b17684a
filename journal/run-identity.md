# Keeping two runs out of one name

## Problem

`sync --marker` inferred whether a `NAME` belonged to its run from the marker's path and modification time, from keyed blobs under `NAME/.sync-marker`,
and from a local file of earlier attempts. A rewritten marker had to be able to take its own reservation over, and so could the next run at the same path.
Each patch moved that boundary: the fix of stream-3 caused link-2, whose fix caused root-2. Eight bugs were open, and five of them merged two runs.

## Design

A run is its content. Before its first name, `sync` stores the sorted paths and SHA-256s of the settled tree as a write-once object. It names only listed bytes.
A later list must be a superset of the last one. So `NAME` holds a subset of the last list, and nothing can be taken over. The reservations, the file of attempts
and every comparison of times are gone.

| Question | Options | Chosen |
| --- | --- | --- |
| Identity | A random ID in the state directory is lost with it, and is inherited by the next run. Inodes and times change in a copy | The content |
| A tree that is a subset of the list | Naming its files is safe, but its marker would declare a run complete that lacks listed files | Refused, unless every file is stored already |
| "Every file is stored already" | Claiming `NAME` then would let a run that so far has only a shared configuration file add its later files | It permits only comparisons, and stores no list |
| The previous list, for a late file | An `append` token cannot read it, but sees its digest | A local copy, filed under that digest and saved before the upload. A token that can read needs none |
| Later lists | A difference would be smaller. A whole list can be checked alone, also by `sha256sum --check` | Whole lists |
| A `NAME` without a list | A listing reveals names, and so does a pattern or a partial segment | One bit for an exact directory. It is the listing's code path, so it inherits its handling of handovers and added chains |
| A list in a downloaded tree | Omitting it by name would let `compare` approve the deletion of a user's file of that name | Omitted only if it also starts like a list |
| A replaced path | Always following the open directory waits for ever if the service starts before a mount. Always following the path switches runs | The open directory. If the path leads elsewhere, exit with 2, or start again if there is no run yet |

## What content cannot decide

- A tree that contains the whole of a listed run counts as that run with late files. Three tests of the old design had a first run of one empty marker, and now need a file of its own.
- Without a marker, files may change and vanish, so there is no list. A random ID was rejected for the reasons above. [Weaker evidence](bugs/found-12.md) keeps most such directories apart.
- A run inside another run's `NAME` is found by looking up each parent's list. That misses a parent outside the token's scope, where it costs one refused request in the audit log,
  and a parent whose list is stored at the same moment.

## A wrong guess

I took `data_lost` for "the list exists", so that repeating `sync` could restore it. A model acting as a tester showed that a chain with a gap gives that answer for every unknown name:
`sync` looked for further lists for ever, or exited with 5 and blamed a parent run that did not exist. It now exits with 14 (`TestRunIdentity/lost_list`).
A `put` of the copy in the state directory restores a list with one damaged byte.

## Testing

`TestNameHoldsOneRun` lets three runs with an equal file and equal markers compete for one `NAME`. Up to three passes run at once, with either kind of token, two state directories and three marker options.
Runs are moved, swapped, linked, rewritten, extended and shortened, also from within a pass, and passes are interrupted. After each round `NAME` must be a subset of one state of one run,
and each list must be such a state. At the end, a new copy of the last list must finish the run. 300 seeds passed: 183 ended with one list, 90 with two, and 27 with more.
It kills the three mutants of the superset rule and of the race for an index.

37 earlier black-box scripts that use `sync` or `put -` ran again, and 32 passed. The script for character classes compares a whole listing, which now has `.sync-run`.
A copy that expects exactly that object as well passes. Two fail their setup as they did on 2f5e6884, and two need servers older than that release.
Against a real 2f5e6884 cluster, a new run stages its files and then exits with 11 and "upgrade the servers before the clients".

## Cost

`sync --marker --settle 0s` of a finished tree, 2f5e6884 and this design alternately, three times each. The client and a new cluster of 2 chains shared 3 cores of a busy machine.
The cluster was on tmpfs, and the source in the page cache, so **the second read of a run that exceeds memory is not in these figures**.

| Tree | 2f5e6884, s | Now, s | Client's CPU, s |
| --- | --- | --- | --- |
| 10 files of 4 KiB | 0.03, 0.05, 0.16 | 0.09, 0.08, 0.06 | 0.02 to 0.03, now 0.03 to 0.05 |
| 20,000 files of 4 KiB | 3.41, 2.94, 3.23 | 3.56, 3.41, 3.74 | 3.6 to 3.9, now 3.9 to 4.5 |
| 4 files of 250 MB | 2.16, 1.95, 2.30 | 2.29, 2.42, 2.78 | 1.6 to 1.7, now 2.4 to 2.7 |

- The medians rose by 10% for small files and by 12% for large ones. Without a marker, no difference showed: 2.7 to 3.3 s for the small files, and 2.3 to 2.6 s for the large ones, with either release.
- At first the reader verified each listed digest beside the upload's own hash. Large files then took 4.19, 3.37 and 3.21 s against 2.75, 2.39 and 2.13, and 3.3 to 4.1 s of CPU. `client.ExpectSHA256` removed that third hash.
- One run of a million empty files needed at most 484 MiB, against 242. It took 132 s against 183, which shows only that the machine's load changed. The list is streamed, but each path, digest and version stays in memory.
