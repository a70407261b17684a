# One service for all runs of an instrument

## Problem

`sync --marker` ends with its run, so each run needed a service of its own, which a person or a script had to start.

## Design

`sync --runs` scans the root every 2 s, and calls the unchanged `Sync` for each run. The scheduler makes no decision about names:
[the list of a run](run-identity.md) still does, so a mistake in it can delay a run but cannot mix two.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is a run | A search for markers at any depth cannot stage before the marker, and Illumina has markers in subdirectories | The directories of one level, by a pattern. Runs then cannot nest |
| Unfinished runs | A watcher for each: an aborted run never gets a marker, and each watcher takes one of a user's 128 inotify instances and up to 2.5% of a core. Slots in arrival order would fill with aborted runs | The newest 4 are watched. The others cost one `stat` per scan. Staging only saves time, so they lose nothing |
| "Newest" | The directory's modification time changes while it is written, so 5 active runs would cancel each other in turn | The order of discovery |
| Finished runs | A watching `Sync` keeps its slot while one file stays open | A single pass, which ends if it must wait, and is repeated after 1 to 30 s |
| Repeated passes instead of watchers | They forget how often a file was staged, so a file that is rewritten in each cycle would be uploaded each time | |
| A restart | Comparing every stored run reads the instrument's whole disk twice. Asking only whether the marker's object exists would take a new run at an old path for stored | A local record of 16 bytes: a digest of the paths and versions that `Sync` stored. It is written after the marker's receipt |
| A refused run | A retry reads the whole run to compute its list | It is repeated only once that digest changes, with a delay that doubles up to 1 h |
| Memory | One budget for all runs would let a file on a hung mount block the others | 96 MiB for each of at most 8 runs, or an equal share of a lower limit |

The same digest finds late files: the stored runs are listed again and again, in 2.5% of a core for all of them.

## Limits

- A run that is moved out of the root is finished only if it has a watcher or a pass at that moment. Otherwise `sync` reports that it has vanished.
- A run that the instrument writes to the path of a stored one is refused until it is renamed.

`TestSyncRuns` covers refused, blocked and abandoned runs beside one slot, renames, late files, and a kill during each of 6 runs. NFS, SMB, Windows and macOS are not tested.
