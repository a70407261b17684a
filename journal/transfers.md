# File transfers: `put` and `get`

Targets: a 5 GB file at 80% of `bench --profile 8m` in under 256 MiB, and `put -r` of 100,000 small files at 5,000 files/s.

All figures come from one 32-core VM that other work shared (load average 60 to 180), with `chainstore dev` (2 chains) on
tmpfs and a new cluster for each `bench` and each `put`. The source was on tmpfs and the download target on the VM's disk.
The noise is large: the same `put` took 2.4 s and 15 s.

## Large files

`bench --profile 8m --connections 16 --duration 3s`, alternated with `/usr/bin/time chainstore put|get`. Rates are MB/s.

| Load average | bench | put | get to /dev/null | get to disk |
| --- | --- | --- | --- | --- |
| 145 | 529 | 333 (63%) | 1,090 | |
| 125 | 732 | 410 (56%) | | |
| 175 | 669 | 1,240 (186%) | | |
| 100 | 1,268 | 1,190 (94%) | 2,810 | 1,100 (87%) |
| 83 | 1,612 | 2,050 (127%) | 3,820 | 960 (59%) |
| 65 | 2,218 | 1,640 (74%) | 2,940 | 1,250 (56%) |

Peak RSS was 154 MiB for `put` and 174 MiB for `get`. `put` straddles its target; a quiet machine has to settle it. It reads
and checksums on one task, and its CPU time is 4.5 s for 5 GB. `get` to disk is bound by the disk:
`dd bs=16M oflag=direct conv=fsync` wrote the same file at 980 and 1,020 MB/s.

The worst gap was the first `get`, which wrote through the page cache and synced at the end. The network was not the cause,
since `/dev/null` was several times faster: the time was system time of the writing task. Alternating runs:

| Writer | Seconds | System CPU seconds | RSS |
| --- | --- | --- | --- |
| Page cache, then one sync | 19.8, 12.7, 14.3 | 19.2, 11.8, 12.9 | 127 MiB |
| 4 concurrent direct writes of 4 MiB (chosen) | 5.6, 6.3, 5.6 | 2.5, 2.8, 2.9 | 174 MiB |

It costs one more copy (0.9 s of user time), and the file is not cached for its first reader. Files below 96 MiB still use
the page cache: several of them run at once, and each would need its own write buffers.

## Small files

100,000 files of 4 KiB on tmpfs, one run each:

| Command | Seconds | Files/s | RSS |
| --- | --- | --- | --- |
| `put -r` | 4.9 | 20,300 | 108 MiB |
| `put -r` again, all skipped | 5.0 | 19,800 | 84 MiB |
| `get -r` to tmpfs | 6.6 | 15,100 | 74 MiB |

One weighted semaphore of 96 MiB bounds memory for any mix of sizes: 256 small files, or one large file. Resuming asks for
each name instead of listing the tree. That doubles the requests of a first upload, but an instrument's token may not list,
and the rate is four times the target, so the listing variant was not built.

## A source that changes

The reader compares size, modification time and change time at the end of the file, and returns an error instead of EOF, so
the manifest is never written. The modification time alone is not enough, because a program can restore it. Timestamps
advance once per kernel tick, so a file that changed in the last 20 ms is read only after that time has passed.

That missed three sources: one whose writer is idle, one written through a shared mapping, and any file on stdin. `append` and
`write` checked nothing. On tmpfs a page that is read and then written through a mapping changes no timestamp at all.

| Option | Verdict |
| --- | --- |
| Hold a read lease for the whole upload, and release it on SIGIO | Rejected from fcntl(2), not built. An instrument's `open` blocks for 45 s if `put` is stopped, and a non-blocking `open` fails |
| Search `/proc/*/fd` and `maps` | Costs a walk of all processes, and hides other users' |
| Take and release a lease before and after reading (chosen) | It is refused while any descriptor or mapping can write. An `open` can meet it only between two system calls |
| inotify's `IN_CLOSE_WRITE` (chosen from 16 MiB) | Covers a writer that comes and goes between the two leases. A user has only 128 instances, and `put -r` reads 256 small files at once |
| A second read, compared by a seeded hash (chosen for the rest) | Works everywhere, and a small file is still in the page cache |

A lease says nothing in three cases. The file has another owner (`EACCES`). The descriptor is an inherited read-write one, and is
its own writer. Or the filesystem is shared: NFS and SMB answer `EAGAIN` whenever they hold no delegation, and a granted lease
elsewhere ignores other hosts. Refusing these files would make `put` useless on an instrument's share, so they must be 2 s old and
are read twice. That cannot see a writer that is idle for longer. NFS and SMB were not tested.

Files in `/proc` and `/sys` are regular but have no true size, so on stdin and in `append` they stay streams.
