# The HTTP gateway

All timings are from a shared 32-core VM with a load average between 10 and 180, on tmpfs.

## Never let trouble look like data

zarr turns 404 into zeros, fsspec turns 416 into empty bytes, and every tool trusts a body that ends cleanly.

- `http.ServeMux` was rejected: it redirects `a//b` and answers unknown paths with 404. `http.ServeContent` was rejected: it
  sends the status before the first read, answers a malformed range with 416, and its `io.ReadSeeker` hides the range's
  length, which read-ahead needs. The replacements are a route table, `ranges.go` and `conditions.go`.
- zarr lists a group without the trailing slash and takes 404 for "no members". So a missing name costs one listing of
  all chains, and is 503 while any chain is down. A cheaper 404 would hide arrays silently.
- A directory index has no pages, since tools would stop at the first. HTTP/1.0 is refused because an abort looks complete.

## What the real tools did

The test runs the code blocks of `docs/tools.md`, also through a proxy that injects 503 and cut-off bodies.

| Finding | Consequence |
| --- | --- |
| rclone requests `run/./15:04/` for a name with a colon. Strict name checks answered 400. | Reads accept that `./`. |
| The first fix made it worse: rclone exited with 0 and left out that directory's files, because relative links resolve to a path without `/./`. | That index uses absolute links with `%2E`. |
| With one object's HEAD answered 503, rclone copied 31 of 33 files and exited with 0. | The first recipe had `--http-no-head`. That was wrong: without sizes, `check` passed corrupt files and `mount` copied 0 bytes. |
| rclone's `http` backend is unsafe either way. Its `webdav` backend takes sizes from the listing, and fails if that does. | Servers answer `PROPFIND`. |
| rclone asks about a directory without its slash, with `Depth: 1`, and follows no redirect. | `PROPFIND` answers for the directory at once. |
| Over WebDAV rclone compares only sizes. `copy` kept a corrupt file, and `move` deleted a local file that differed from the object. | The recipe sets `--download` and `--ignore-times`. |
| fsspec does not escape names, and a server never sees what follows `#`. zarr omitted `well#1`, or read it as zeros. | The recipe is a subclass that escapes names and reads the JSON index. |
| fsspec's source drops a relative link that starts with `http`. | Its first letter is percent-encoded. |

## Memory

The client's default of 96 MiB per transfer would allow four transfers in a server with a 400 MiB soft limit, and one rclone
opens more. Giving each stream a fraction of the free budget runs out at about 90 streams (calculated). The chosen rule gives the
Nth stream 48 MiB / N, at least 1 MiB, and nothing extra once 128 MiB are in use. Of 400 downloads that never read, 264 got
200 and 136 got 429. The server's RSS went from 134 to 441 MiB, an append took 6 ms meanwhile, and all 264 had ended 0.3 s
after their sockets closed. A blob's buffer grows with the bytes received, so `Content-Length` alone reserves 64 KiB.

## Speed of a large read

The target is 80% of the Go client. Against a client that discards the bytes in its own process, six runs gave 63, 63, 90, 80,
77 and 63%: a miss at the median. Against `chainstore get NAME -`, curl reaches about 115%.

The limit is the single TCP connection. A bare `net/http` server that sends 512 MiB from memory over loopback gave, in two runs:

| Write size | `TCP_NOTSENT_LOWAT` | MB/s |
| --- | --- | --- |
| 256 KiB | default | 1,643; 1,875 |
| 1 MiB | default | 2,067; 2,163 |
| 4 MiB | default | 2,301; 2,458 |
| 1 MiB | 128 KiB | 1,689; 2,149 |
| 1 MiB | 1 MiB | 2,250; 2,343 |

That suggested 12% from 4 MiB writes for fast callers. The guess was wrong: 8 alternating reads of 1 GiB through the real
gateway gave a median of 2,207 MB/s with 1 MiB writes (2,074 to 2,283) and 2,187 with 4 MiB (2,089 to 2,346). The change was
dropped. The gateway is at the bare server's speed; the Go client reaches up to 3,000 MB/s because it is not limited to one
connection and skips two copies.

## Speed of small requests

4 KiB requests reach about half of the Go client, which pipelines on shared connections. In a profile of the gateway 30% is
system calls, and the handler with the client calls under it is 35%. The one avoidable cost seen is the second `write` of a
response just above `net/http`'s 4 KiB buffer, about 9%. Removing it needs a wrapper around every connection, and was not tried.

With one caller the limit is the extra round trip: a read through the client is two in sequence (the request and the epoch's confirmation), and through HTTP three,
so at most two thirds. The guess that the task of `ReadTo`'s stream explained the rest was wrong. Reading a small range on the caller's task gave 52, 56 and 51% of the
client against 50, 52 and 53% in alternating runs, and was reverted.
