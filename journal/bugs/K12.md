# K12: After a surge on a hard log disk, appends are late (open)

Found by `diskbench no-ssd` with a second client that doubled the load of 7,500 appends/s for 8 s ([log-reuse.md](../log-reuse.md)).
`load_surge_on_hard_log_disk.py` repeats that. On emulated disks, the slowest append took over 15 s in 7 of 7 runs while the log
extended its files, and in none while it overwrote spare files. No append of the steady load failed.

**Causes.** An extending log takes at most about 135 MB/s, so the backlog of the surge outlasts 15 s. The head also gives its clients
equal bytes, so those with more large blobs wait longest: about twice the highest median.

**Failed attempts.** None is in the product. The runs had 10 to 24 cores of a dedicated machine, with other cases on the rest.

| Change in the head's queue | Runs | Slowest append of the steady load, s: extending | Overwriting |
| --- | --- | --- | --- |
| None | 7 | 16.6 to 23.8 | 12.6 to 14.8 |
| A write counts as at most 32 KiB | 3 | 17.0 to 21.6 | 9.7 to 11.4 |
| Arrival order once a write has waited 1 s | 3 | 15.2 to 15.9 | 8.9 to 10.1 |
| The same after 0.3 s | 3 | 13.6 to 15.0 | 8.0 to 10.8 |

Arrival order shortens the slowest append, but the median was still over 6 s when the surge had been over for 15 s.
It would also make a new client wait behind every other client's backlog.

**Not tried.** Spare files from a server's first start, which would remove the extending phase.
