# Python succeeds only on evidence

## Problem

Testers, who were models, showed that the package reported success or absence without proof, or hung, under forks, signals and fsspec's wrappers. The entries in bugs/ that start with
`public-python`, `frames-python`, `bridge-fsspec`, `bridge-zarr`, `user-fsspec` and `user-zarr` have the cases.

## The child's outcome

| Option | Result |
| --- | --- |
| The exit status | `Popen` reports 0 if SIGCHLD is ignored, or other code has reaped the child |
| Resetting SIGCHLD | It belongs to the program, and only its main thread may change it |
| A fourth pipe | Windows passes no such descriptor |
| **A last line `exit code: N` on stderr** | Chosen. A missing line is an error, which also tells a crash from exit code 2 |

One variable turns that on, and makes the child ignore SIGTERM, SIGINT and SIGHUP. Python cannot arrange the latter before `exec`: the Go runtime unblocks SIGTERM, and keeps only an
ignored SIGINT or SIGHUP. So a signal in the child's first milliseconds still kills it. That call then raises an error, and no frame has been written yet.

## Signal handlers

A handler runs between any two lines, and inside an interrupted system call, which Python then repeats with the same descriptor number.

- A reentrant lock alone would have let `close` release stdin under a `write`, whose frame would then go to whichever file took the number.
- `dup2` of `/dev/null` closes the pipe and keeps the number, which is released with the last reference to its file. That needs no lock, so a confirmation no longer takes the fork lock.
  The read end of stdout would have saved a descriptor, but `vmsplice` on a read end copies *into* the caller's frame.
- `Popen.wait` has a lock that is not reentrant, so only the stderr thread calls it.
- A `Condition` loses a wakeup if the handler waits between the outer call's check and its `wait`. Each waiter now has a `SimpleQueue`, which it registers before the check.
- `sys.exit` in a handler abandoned the frames if `close` was already waiting. `close` now waits on, once.

One test calls `close` at every line of `write`, `flush`, `close` and an iteration. In 200 runs with a signal at a random time, which closed, exited or raised `KeyboardInterrupt`, no frame was lost or torn.

A handler's `close` still waits for `on_acknowledgment` and for the logging of warnings. It hangs if those need a lock that the interrupted code holds.

## Sessions

A PID check in `set_session` is not enough: collecting an inherited session unregisters its sockets from the epoll instance that the parent shares. A permanent list is not enough either,
by the code, since the interpreter clears it when a forked child exits normally. So the set of open sessions has an extra reference. Sessions are per process and event loop, which also lets zarr read through a cache.

## Wrappers

| Option | Result |
| --- | --- |
| An exception that the caches do not catch | Their `exists` has a bare `except` |
| Subclasses under new protocol names | Programs that follow the manual of v0.6 would stay wrong |
| Subclasses under fsspec's names | fsspec selects the cache's class before it imports this package. An entry point would replace it for every user of fsspec |
| A subclass of the mapper | It existed, but `fsspec.get_mapper` and `dir` build the generic one, which omitted keys during an outage |
| **Replacing the methods, for wrappers above this filesystem only** | Chosen. It depends on fsspec's method names, which the tests cover |

Writing the tests showed that `simplecache` would keep a refused write in its copy, and that a cache's `getitems` raised `KeyError` for all keys if one was absent.

A cache's key is still only the object's name. HTTP does not identify the cluster, and a key with the URL would differ for each of its servers. The manual asks for one directory per cluster.
fsspec also reuses a cache's instance after `CHAINSTORE_URL` changes within a process.

## Cost

Python's CPU time in µs, in three alternating runs on 3 cores of a busy machine, so only an indication:

| Call | v0.6 | Now |
| --- | --- | --- |
| Write 256 bytes | 2.5; 2.2; 3.1 | 3.1; 4.0; 3.6 |
| Write 8 MiB, with a quarter of the stream's start and end | 1,273; 1,656; 1,966 | 1,734; 2,967; 2,250 |
| Read 256 bytes with a position file | 2.9; 2.8; 3.4 | 2.3; 3.0; 2.8 |
| `cat_file` of 1 byte | 504; 581; 665 | 537; 590; 662 |

An open stream or reader holds four descriptors instead of three.

## Callbacks during a signal handler

A handler's `close` waited for a thread that waited for a lock of the interrupted code, in logging or in `on_acknowledgment`.

| Option | Result |
| --- | --- |
| Never wait for logging or callbacks | A warning about omitted frames, or a callback that saves receipts, could follow `close`, or be lost at the exit |
| Wait for a limited time | The same for a callback that is only slow |
| Run them in the closing thread | Works only for reentrant locks, and not for the callback that is already blocked |
| **Wait, unless a callback has stalled for 1 s while the main thread is in a signal handler** | Chosen. An exit hook waits for the rest |

Python has no flag for a running handler. The check looks for a frame that has its caller's frame as an argument, or for a call from logging into the package.
It misses a handler that deletes its arguments and interrupts a lock other than logging's. The cost is one more thread per command, and one per stream with a callback.

## The key of a cache

fsspec's caches use the object's name as the key.

| Option | Result |
| --- | --- |
| Add the server's URL | Two `dev` clusters have the same one |
| Compare the ETag at each read | A request for every cached read |
| Change the mapper of file names | `filecache` looks up its metadata by name, and keeps the old file name when it saves |
| **A subdirectory for the cluster's ID, which each filesystem asks for once** | Chosen. With a server of v0.6, the URL stands for the ID |

So a process needs a server for its first cached read. One that keeps running while another cluster replaces the first at the same URL keeps the first subdirectory.
