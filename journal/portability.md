# Windows, macOS and names that collide

Instruments often run Windows, and the command did not build there.

## What is tested

Nothing has run on Windows or macOS. Debian's Wine 8.0 starts no program of Go 1.26, not even an empty one: it lacks
`bcryptprimitives.dll`. CI builds and vets for both systems. So the system calls are few, and the decisions are in portable code
that Linux tests: the Windows name rules as a pure function, and collisions on a FUSE filesystem that ignores case and normalization.

## Collisions

`get -r` replaced an empty file, and with `--overwrite` any file, when another object's name resolved to it.

| Option | Result |
| --- | --- |
| Fold the names and compare them | Not built. It must copy each filesystem's tables, misses `LONGNA~1`, and holds every name in memory |
| Remember the inodes that this run wrote | Not built. The next run forgets them, and a user's hard links look like collisions |
| Require the exact bytes in the directory listing | Chosen. It assumes no rule. It costs a listing only where a path exists already |

Its cost: a filesystem that rewrites names, as HFS+ does to NFD, makes a repeated `get` refuse such a name. Which of two colliding objects
is copied first is not defined. Without hard links, as on exFAT, a mutex makes the check and the rename atomic within one process.

## Writers

Windows refuses an open without `FILE_SHARE_WRITE` while another handle can write. Holding such a handle for the whole read would exclude all
changes, but would fail the instrument's own opens. So the probe closes it at once, and the file is read twice. A filter oplock would also
remove that short window, but is too intricate to ship without a test.

`sync` only scans on both systems. kqueue needs a descriptor for each file, and a watched directory on Windows keeps its parent from being renamed.
