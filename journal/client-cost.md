# What one append costs its client

## Problem

After an outage, load machines were over 90% busy while the median server was half idle. Nobody had profiled a client that drains a backlog.

## Method

Unless stated, figures are from 2 cores of a shared Xeon VM, with the servers on 2 others, and TLS. They are indications: the same build took 39 to 53 µs per append from one minute to the next.
So **the variants ran at the same time**, on the same cores and cluster. Their ratios repeat to about 3%.

The outage is an open loop of 17 appends/s per client, of 4 KiB, with 112 or 225 clients of 4 chains. A firewall cuts them off for 10 s, and the load ends with the cut.
*Cut* and *drain* are the generator's CPU time in those phases, per waiting append. The drain includes the new handshakes and a small verification.

## Profiles

| Share of the samples, % | Closed loop, before | Cut, before | After | Drain, before* | After |
| --- | --- | --- | --- | --- | --- |
| Chains | 1 | 4 | 20 | 4 | 20 |
| `sendmsg`, with the loopback's receiver | 17 | | | 7 | 5 |
| `Signal.Wait`, with its timer | 6 | 9 | 7 | 13 | 12 |
| The scheduler | 6 | 12 | 18 | 10 | 10 |
| Stack growth | | 13 | 13 | 7 | Under 3 |
| Allocation | 5 | 11 | 11 | 4 | 3 |
| Page faults, which overlap the last two | 1 | 15 | 16 | 5 | 3 |
| Handshakes | | | | 5 | 9 |

\* With a load that went on.

The profiles are flat, because nearly every sample is a cache miss. A call that has slept finds its stack, its state and its client's state cold. So the cost follows the **number of wake-ups and of bytes touched**, not of instructions.
A waiting append was woken about 7 times: by its own timer, by the first receipt, for each of three standbys, by its grant, by its timer in flight, and by its receipt.
It held 24 KB in the cut and 37 KB in the drain: two payloads of 8 KiB each, and a stack that grew to 16 KiB.

**Roofline.** The system calls, the cipher and the checksum are 27% of a closed loop's 43 µs, or 12 µs. In a drain, writes share their system calls, and those items are about a tenth.

## Changes

Each row compares a change with the row before it.

| Change | Steady, µs | Cut, µs | Drain, µs | Peak MiB |
| --- | --- | --- | --- | --- |
| An aligned buffer allocates no spare page | 82 → 83 | 97 → 97 | 80 → 79* | 744 → 711 |
| Each attempt copies the data, and a queued write has no copy | 119 → 121 | 144 → 129 | 111 → 130* | 723 → 618 |
| Only the first append of a queue looks for standbys. The others have no timer but their deadline | 142 → 140 | 135 → 118 | 120 → 109* | 614 → 611 |
| No copies of an exchange on the stack | 128 → 130 | 106 → 106 | 93 → 83* | 609 → 508 |
| A write's memory, signal and timer are reused (closed loop) | 44.3 → 43.3; 46.1 → 45.9 | | | |
| No closures for the ranking, and fewer readings of the clock (closed loop) | 43.3 → 41.6; 45.9 → 43.5 | | | |
| The ranking is computed outside the router's lock | Not measured | | | |
| The stack grows once, at the start of `Append` | 71 → 71 | 65 → 64 | 36 → 35 | |
| *Generator:* the latest worker runs next, and prefixes are looked up once (closed loop) | 41.6 → 43.3; 43.5 → 43.4 | | | |
| *Generator:* a worker grows its stack first, and a collection precedes the timed interval | 72 → 72 | 64 → 62 | 33 → 35 | |
| **All, on 20 chains** | **82 → 78** | **88 → 67** | **61 → 47** | **647 → 479** |

\* With a load that went on, per append of both.

The second row moves the copy from the cut to the drain. The generator's changes gained nothing measurable, so the total is the product's.
In the simulation, an append of a backlog waits 3.7 times instead of 7.8 (`TestBacklogWakesEachAppendOnlyNearItsTurn`), and the backlog drains as evenly: its longest append takes 5.8 to 7.2 s instead of 6.7 to 7.8.

On a quiet 32-core machine, in three alternating runs. The CPU is the generator's per append, with its connecting and verifying:

| Case | Thousands/s before | After | µs before | After |
| --- | --- | --- | --- | --- |
| `4k` | 154, 168, 176 | 165, 173, 176 | 53, 49, 47 | 47, 46, 45 |
| `mixed` | 104, 112, 112 | 113, 113, 116 | 74, 72, 73 | 68, 68, 67 |
| `9000-tls` | 98, 103, 107 | 102, 107, 109 | 109, 106, 103 | 104, 100, 101 |

The machine became faster from run to run, and the new build always ran second, so the rates show a gain of 3% at most.
`put -r` of 40,000 small files took 2.7, 3.3 and 3.2 s before, and 3.0, 3.0 and 3.1 s after. A stream of 4 KiB frames had 96, 76 and 71 thousand a second, and then 94, 70 and 76.

### Why one balancer is enough

Every queue is ordered by age, so a standby of any but the oldest append would wait behind that one's. If another chain has room, the first append moves and wakes the next, until that chain's window is full.
The cost: if that chain has a queue of its own, a burst of its receipts admits one append of the other queue, and then its own younger ones. No chain idles.

## What failed

- **A wrong guess: the first append of a queue sees the backlog.** It arrives alone, found none, and slept for 0.5 s. It is now woken when the queue reaches `minBacklogBytes`.
- **The late copy for large blobs.** With 16 clients and 8 MiB, it had 1, 12 and 19% less throughput in three alternating runs, and 14 to 34% more CPU time in user space. The likely causes are cold data, and a window that is unused during the copy.
  From 256 KiB on, the copy is made at once again. The machine was then too noisy to compare rates. With 4 clients per build at the same time, user time was 3 to 7% above the old code's with the late copy, and −2 to 8% without.
  All other figures here are from before that change.
- **Handing a queued write to the monitor when it is sent** saves its timer's wake-up: "Try watching a queued write from its start if an earlier one is late".
  The drain cost 4% more and 6% less in two runs, and 2 to 4% less in three later ones. That does not justify hedging an attempt that is not late.
- **Huge pages for the whole heap** saved 6% in each of three runs. The runtime has no setting for them, and the trial polled `/proc/self/maps` for its regions. It was not committed. A host with `transparent_hugepage=always` should get the same.
- **One pool of timers for the process** was not tried: a timer cannot leave a `synctest` bubble. Each signal keeps its own.

## A marginal test

`TestBacklogOfAPauseDrainsEvenly` runs 5 seeds against a limit of 8 s. Of 60 seeds, 5 exceeded it before these changes (median 7.0 s), 3 after them (6.6 s), and 2 with the later rules for a backlog's dials (6.8 s).
So any change of the client's timing can make it fail. The slowest appends of those two seeds belonged to one client each, which had a connection to every chain. That was not traced further.

## What stands in the way

A drained append now costs 0.3 to 0.6 of a steady one, whose threads sleep between appends. With its start during the cut, it still costs more than one.

- **Wake-ups are about a third of the drain.** An append wakes 3.6 times: as the first of its queue, for its grant, for its timer in flight, and for its receipt.
  One would need the receipt's task to send the next append, which is a second owner for every exchange. A client with one connection could at least skip the first.
- **A waiting call is a goroutine.** Its frames take 4.1 KB, so it has a stack of 8 KiB, and the first touch of a page costs about 3 µs in this VM. A stack of 4 KiB would only grow during the drain, when the append is sent.
- **In a closed loop the transport has half of the time.** With 4,500 connections and the mixed profile, the client's own code is 22%, in no piece above 2% except the copy. The generator has 8%, mostly for the copy that makes each payload unique.
- **The copy of a large blob** could be made piece by piece in the transport, which must then stop reading the caller's memory when a call is abandoned. All copies of the client are about 4% of the mixed profile.
