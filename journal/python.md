# The Python package runs the binary

## Problem

Over HTTP, Python stored 700 frames/s in order and 170 MB/s. The targets were 50,000 frames/s of 4 KiB and 2 GB/s, in a package that survives `fork`.
The fsspec module had to be copied by hand, and its `find` of 800 objects was 11 times slower than s3fs's.

## Design

| Option | Why not, or why |
| --- | --- |
| The protocol in Python | A second copy of routing, retries, the spool and R29 to R33 |
| A Go shared library | Its runtime's threads do not survive `fork` |
| The binary as a child process (chosen) | One more copy of each byte, and a process start for each `read_range` |

The wheel carries the static binary (18 MB), so the two cannot differ in version.

Four things needed more than starting a command:

- **A position file skipped frames.** `cat --position-file` counts what is in the pipe as read, so a loop that breaks or raises would lose up to 64 KiB of frames, and Python's buffer too.
  With `--confirm`, the consumer states on stdin how many bytes it has processed. Counting bytes instead of items needs no special case for objects that `--include` omits.
- **A follower outlived its killed parent.** On an idle prefix it never writes, gets no SIGPIPE, and keeps the position locked. `PR_SET_PDEATHSIG` fires when the parent *thread* ends, and is only on Linux.
  So `--confirm` also ends the command with its stdin.
- **A forked worker keeps the pipe open,** so the command never sees its end, and `close` would wait for the pool. A fork handler closes the copies.
- **Ctrl-C** would reach the child before the `with` block could flush, so the child has its own session. After a write that is interrupted inside a frame, the stream refuses further ones, whose bytes would complete that frame.

## Speed

All figures are from 3 cores of a shared machine.

The pipe alone, with 8 MiB frames, into the command's reader and a 256 MiB ring, in three alternating runs:

| Python sends with | GB/s | Python's CPU per frame, ms |
| --- | --- | --- |
| `write` | 2.84; 2.71; 2.54 | 2.17; 2.25; 2.29 |
| `vmsplice`, which is wrong: the caller may change the buffer while it is in the pipe | 6.08; 5.85; 4.31 | 0.24; 0.25; 0.31 |
| `vmsplice`, but `write` for the last pipeful (chosen) | 5.61; 4.84; 4.36 | 0.44; 0.53; 0.54 |

The last `write` cannot end before every referenced page has left the pipe, so nothing has to poll. Frames of up to 1 MiB gain nothing.

Small frames take one `write` each, without a buffer in Python, which would need a timer and would delay a live reader.
Without a callback, only the last acknowledgment of each read is parsed.

With one chain, TLS and tmpfs on those same 3 cores (`benchmarks/streams.sh`, runs of 1 to 6 s), the servers' CPU limits large frames:

| Case | Three runs | Python's CPU per frame, µs |
| --- | --- | --- |
| Write 4 KiB, frames/s | 93,100; 68,400; 67,200 | 4.3 to 5.7 |
| The same with a callback | 76,700; 53,900; 59,600 | 7.4 to 11.4 |
| Read 4 KiB, frames/s | 266,000; 165,000; 185,000 | 1.8 to 2.9 |
| The same with a position file, which confirms each frame | 159,000; 136,000; 123,000 | 3.9 to 5.3 |
| Write 8 MiB with `write`, MB/s | 505; 379; 365 | 2,330 to 2,880 |
| The same with `vmsplice` | 488; 470; 378 | 1,060 to 1,220 |
| Read 8 MiB, MB/s | 1,200; 1,227; 932 | 1,930 to 2,630 |

So 3 cores meet the target for small frames, but cannot show 2 GB/s: the pipe allows twice that, and the rest is the limit of [the stream itself](streams.md).

`cat` does not use `vmsplice`: a consumer such as `pv` splices the pages onward, and would see them change.

## fsspec

`find` sent one request per directory, in turn. The HTTP index now has `recursive=true`. With `maxdepth`, as for most `glob`s, it lists each level concurrently, since a recursive listing could be far larger.
`cat_ranges` sent one request per range. It now merges ranges that are up to 16 KiB apart, and spreads the rest over 32 concurrent requests of up to 64 ranges.

Medians of 7 alternating calls with TLS, in ms, with the slowest in parentheses:

| | Before (fsspec's generic method) | After | s3fs |
| --- | --- | --- | --- |
| `find`, 800 objects in 220 directories | 209 (269) | 8.7 (10.4) | 67 (99) |
| `find`, 800 objects in one directory | 7.3 (9.2) | 9.2 (11.2) | 65 (68) |
| `cat_ranges`, 1,000 times 4 KiB, scattered over 256 MiB | 238 (541) | 76 (177) | 1,749 (2,111) |
| The same, adjacent | 242 (318) | 16 (16) | 1,413 (1,724) |

The option for the server's address was first called `url`, which collides with the first parameter of `fsspec.get_mapper`.
