# Reads while the tail is stalled

## Problem

A pause of 2 s causes no epoch change, so every read of the tail's chain waited for it: p99.9 was 1,998 ms in `pause-flapping reads`.

## Options

| Option | Result |
| --- | --- |
| Remove a paused tail sooner | Not built. Each pause would cost three epochs and a repair. |
| Every member answers everything, after asking the tail for its watermark | Not built. It needs the tail. |
| Any member returns its visible bytes | Wrong. A repairing member behind the tail commits first, and the tail then denies bytes that a client has read. |
| The members before the tail return their visible bytes | Chosen. |

The watermark passes these members after the tail and before the receipt. So they have every acknowledged blob, and nothing that the
tail lacks. They may lack what the tail has already returned, so they report no absence, size or listing. They answer all of that with
`wrong epoch`, as servers of the first release answer every read, so no message changed.

The client asks them only when the tail has not answered a probe, and keeps its attempt at the tail. It takes only a success from them.

With that, p99.9 was 74, 76 and 84 ms in three runs of 40 s on an idle machine, and the slowest read took 178 ms. At a load average above 200 it was 376 ms.

While one member is paused, the confirmation needs the registry and the third server. With the registry down too, reads wait.

The next design replaced this one.

# Reads, lookups and listings at every member

## Problem

Only the tail reported absence, sizes and listings. A paused tail therefore stopped every listing of the cluster for 2 to 13 s, since a listing needs all chains.
Small reads left the tail only when it was silent, so a slow or saturated tail kept them.

## The server

A member before the tail learns of a commit late. But a committed batch has reached every member, so its received offset bounds what any answer has included.

| Option | Result |
| --- | --- |
| Ask the tail for its watermark | Rejected: it is the tail that stalls |
| Always wait until the received offset is committed | Right, and used for the first 50 ms, in which it saves a query. With a stalled tail it waits for the new epoch |
| Search up to the received offset, and wait if an entry is uncommitted | Rejected: a file's size and a directory have no log position, and an uncommitted name can displace another from a page |
| Search at the watermark and at the received offset, and compare | Chosen. It needs nothing from the index, and 2f5e6884 answers both queries as a peer |

The second search has R8's proof, so a peer supplies it while the local sync lags. Any failure of it, also `data_lost` for a range that nobody has synced yet, only makes the request wait.
A listing of a prefix that has an uncommitted append on the stalled chain still waits, because the tail may have returned that size.

## The client

| Option | Result |
| --- | --- |
| Spread all reads evenly | Rejected: every hot block would be in three page caches, and every reader would hold three connections per chain |
| The tail flags its saturation in the response | Rejected: a paused or slow tail sends none, so latencies were needed anyway |
| A mean latency per member, with a bias for the tail | Chosen |

The first version timed a hedge by the latency of the member that was asked first. A sample of a paused member then raised that latency threefold each time, and with it the next sample's wait.
The delay now follows the member that would be asked second, which also keeps equally slow hard disks from getting every read twice.

Hedges first applied to reads below 256 KiB. On a link of 8 Mbit/s that included the pieces of a download, which then transferred 1.155 bytes per byte. The limit is now 64 KiB.

On a quiet 32-core machine, 256 clients with TLS read 133,000 to 139,000 blobs of 4 KiB per second, against 102,000 to 112,000 with 2f5e6884. The other members then had 38% of the servers' CPU.
That run also had the fix for tmpfs, which lacks `RWF_NOWAIT`, so that each read there took the disk's queue; the two gains were not measured apart. That queue is the probable cause of the rise from 65 to 111 µs per read after 785233b.
With 16 reads in flight on each of 64 connections it was 193,000 to 204,000 at 70 µs. A server's profile then had 35% system calls, 21% the index, and 5% allocation.

The simulation and the independent check send half of their reads to a random member.

# No wait for a stalled tail

## Problem

With the design above, a listing waited for the next epoch if one of its matches was uncommitted: 1.9 s in a pause of 2 s, and up to 5.2 s with a tail that was cut off. A prefix that is being written always has such a match.
Reads above 64 KiB left only a silent tail, and the stripes of long reads had a second mechanism with its own probes.

## The server

A member waited because the tail might have returned the record. So the tail now tells a member before it returns one, in the confirmation that each read needs anyway. It is a quorum read with a write-back.

| Option | Result |
| --- | --- |
| Return a record that the head and the middle both hold | Rejected: it is not committed, and the tail may lack it when it resumes |
| The tail waits until a batch header shows that the head knows the watermark | Rejected: a read after a receipt would wait up to 20 ms |
| Confirmations carry watermarks both ways, and the tail answers at the one that it sent | Chosen. It adds no message |
| Feed those watermarks into the replica | Rejected: they would reach the commit protocol, which needs none of them |

The first draft let a repairing member send its watermark too. That one can exceed the tail's, so another member would have returned bytes that the tail denies. Reading the draft found it, before any test.

Three cases keep the wait of the design above:

- An epoch without marks. Only marks show that no server is of 2f5e6884, whose tail shares nothing. That includes every chain with a hard log disk.
- Two members up to the tail. The tail would otherwise need a stalled head for each new record.
- A member that has heard neither the tail nor all others before it.

The cost: an object's lookup used to overlap its confirmation, and now follows it. That adds a round trip within the chain to a lookup that asks an earlier owner. It was not measured.

## The client

A stripe is now only a preference for a member, and takes the path of every other read. The probes of the members before the tail are gone, so a paused one costs a stripe 500 ms instead of about 200.

| Rule for a large read | Longest 8 MiB read, s |
| --- | --- |
| Leave only a silent tail (before) | 1.6, 2.2, 2.6; median 0.4 |
| Also ask another member after 500 ms without data on the connection, and avoid a member that was three times slower | 0.75, 1.4, 1.8; median 0.02 |
| Also once another member has delivered four times faster than the tail can have: **chosen** | 0.62, 0.70, 0.79, 0.94 |

The tail ran for 10 ms of every 100, under 25 reads a second with TLS, on a shared machine. The second rule is not enough, because such a tail keeps sending a little.
Comparing latencies instead of rates was not built: on a slow link of the client, one piece on an idle connection overtakes twenty that are queued on the tail's.
A client with one read in flight has nothing to compare, so that read stays on a slow link, and only the next one moves.
In a pause of 2.5 s, the longest read took 0.3 to 0.4 s before and after.

The longest request while the tail fails under 2,100 appends/s, in single runs on the shared machine, in ms:

| Fault | Read | Object | Listing | Listing before |
| --- | --- | --- | --- | --- |
| A pause of 2 s | 82 | 69 | 163 | 1,895 |
| A lasting pause | 74 | 86 | 84 | 67 |
| It runs for 10 ms of every 100 | 154 | 129 | 215 | 326 |
| It is cut off | 100 | 157 | 152 | 193 |

The old listing waited only if a `put` to its directory had reached the members when the tail stopped, which happened in one of these runs.
