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
- Without a marker, files may change and vanish, so there is no list. Two such directories under one `NAME` merge. A random ID was rejected for the reasons above.
- A run inside another run's `NAME` is found by looking up each parent's list. That misses a parent outside the token's scope, where it costs one refused request in the audit log,
  and a parent whose list is stored at the same moment.

## Testing

`TestNameHoldsOneRun` lets three runs with an equal file and equal markers compete for one `NAME`. Up to three passes run at once, with either kind of token, two state directories and three marker options.
Runs are moved, swapped, linked, rewritten, extended and shortened, also from within a pass, and passes are interrupted. After each round `NAME` must be a subset of one state of one run,
and each list must be such a state. At the end, a new copy of the last list must finish the run. 300 seeds passed: 183 ended with one list, 90 with two, and 27 with more.
It kills the three mutants of the superset rule and of the race for an index.
