# The split of the store

## Problem

`storage.Store` had 265 methods and one mutex. An extent had ten booleans, and any of 40 files could change them. Parallel repair,
reads from every member and the persist mark each change one part of it. [An earlier split](storage-packages.md) had removed only the parts that know no extent.

## Result

| Package | Job | Lines | Methods of its main type (exported) | Lock |
| --- | --- | --- | --- | --- |
| `storage` | Connects the parts; recovery, scrubbing and reads | 2,230 | 104 (52) | One, for the queue of file checks |
| `archive` | Which packs to write and when; the ingest limit | 900 | 51 (9) | Its own, after the table's |
| `restore` | Restores, patches, salvage, received packs, replacements | 2,650 | 64 (28) | Its own, before the table's |
| `reclaim` | Every deletion of a file with batches | 350 | 16 (8) | Its own, after the archiver's |
| `extent` | The table, and its rows in the catalog | 2,670 | 117 (82) | The former mutex |
| `packfile` | I/O on a pack's file | 770 | 12 (9) | None |

Each imports only those below it. An extent's state is private. Other packages get a `View`, which is a copy, and call a named transition.

| State | Values | Replaces |
| --- | --- | --- |
| `access` | open, idle, locked | `isOpen`, `isLocked` |
| `maintenance` | idle, due, running | `isDirty`, `hasTask` |
| `rows` | complete, partial, outdated | `isPartial`, `hasCurrentRows` |

`isMisplaced` became a set in the archiver. `isPack`, `needsRestoredIndex` and `isIndexSuspect` remain: they are independent, so an enumeration would only list their product.

The table's interface is not small. It is the list of what the other parts did to an extent's fields, and each entry now keeps the invariants itself.

## Options

- **Three packages, with pack writing and reclamation in `archive`.** That is a cycle: a restore writes packs and deletes files, and the archiver moves a segment
  with a restore. With both as packages of their own below the two, `archive` imports `restore`.
- **One shared mutex, and exported fields.** The move would have been mechanical and every critical section the same, but nothing would have been hidden.
- **Recovery in `extent`.** It would have saved about ten exported methods, and rebuilt most of the old type under another name.
- **Lists of views.** A `View` of each extent of a full server takes tens of MB, and one log can have them all. So a query is an iterator under the mutex, or a method of the table.

## No setters

The store got three callbacks through setters, two of them in unsynchronized fields with a required order of calls. They are now `storage.Config.Chain`, and the server opens its store
through `server.Config.OpenStore`. Passing data down was rejected: the committed length changes with every batch, and a copy of the declared losses could be stale when a restore discards a file.

## What the separate mutexes cost

The simulation never preempts a task at a mutex, so it cannot check these. Each former critical section that spanned two parts now depends on an order:

| Former critical section | Now |
| --- | --- |
| Reclamation skips a file that a job or a transfer writes | The writer claims the file. The table checks the claim while it locks the extents |
| A transfer resumes a file that no job and no extent uses | It claims first and checks the extents second, because a job installs before it releases |
| The archiver skips packs and the ranges of its jobs | It copies the jobs first, for the same reason |
| The archiver forgets a log that needs nothing | Only if the log's change number is still the one that it read before |
| An adopted extent counts as a copy only after its file check | The store's mutex covers both the adoption and `ListUnreliable` |
| Health, and the retained names of a log, agree with the extents | Still one critical section, in the table |

## Check that behavior is unchanged

200 seeds, 40 from each of five profiles, had equal trace hashes before and after, once two intended differences were masked in both builds:

- The archiver, the transfers and each received pack have their own condition, so fewer tasks wake in vain. The mask made them one.
- The first attempt differed in 21 of 198 seeds. The old code read a field under the mutex with a wait of zero, which reads the simulated clock if the predicate is false, and so advances it by 1 ns.

Every mutant of the moved code was kept, and breaks the same statement. No storage test noticed reclamation that ignores a claim, so one was added.
