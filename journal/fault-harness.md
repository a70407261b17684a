# Faults on real processes

The problem: partition, pause and starve real server processes on one machine, without test hooks in the product, and
mostly without root, so that CI and users can run it.

## Partitions

| Option | Result |
| --- | --- |
| Network namespaces and firewall rules | Real packet loss, but needs root. Not built |
| One proxy per ordered pair of nodes | Needs a different cluster map per server, and there is one map. Not built |
| One proxy per node that identifies the caller | Chosen. `sock_diag` gives the socket's inode and `/proc/PID/fd` its owner |

A blocked link holds bytes instead of dropping the connection, so stale requests arrive after the heal, as they do with TCP
retransmission. The proxy closes its listener only after the process has exited: servers take a refused connection as proof
that a process is gone.

Wrong guess: that identifying a caller is cheap enough to do under the proxy's lock. With about 200 client connections at
a load average of 140, the lookups stalled every link for seconds. A cut between the head and the middle also cut the tail
from the registry, and looked like a P5 violation of the product. The servers' logs gave it away: "peer stopped answering"
on links without a rule. The lookup now runs outside the lock and only for links that a rule could match, and the
harness's clients connect from their own source addresses, so they need none. The same case then had a gap of 5.1 s.

## Hung disks

FUSE would need a new dependency. `fsfreeze` on a loop device needs only util-linux, but a process blocked on a frozen
filesystem cannot be killed, and freezing a directory that is no mount point freezes its parent filesystem. So one shell
owns the mount, checks `mountpoint` before each freeze, and thaws and unmounts when its input ends, however the harness dies.

## Killing a proposer in mid-change

A change takes milliseconds on loopback. A delay of 100 ms between the two survivors stretches it, and the first to stop
serving is the proposer. In a run of 3 attempts, 2 died before the other survivor had a new epoch; the scenario reports that count.

## What excuses a second receipt for a key

R8 allows one while absence is unprovable. Marking every multiple fault as such would have disabled the check for most of
a soak. Instead the harness reads the chains' projections afterwards and excuses only the epochs with a provisional seal,
and the time from a disk's loss to its repair. The checker's own P5 rule rarely applies in a soak, because it needs 15 s
without faults, so a pinned append to every chain checks P5 after each episode.

## Spare bandwidth

Subtracting the live load from a device's rated bandwidth assumes that reads and writes cost the same. The scenario instead
copies a file beside the live load, with the same kind of I/O as a repair between local servers. On tmpfs that gave 2,700 to
3,700 MB/s against 210 to 360 MB/s of repair, so the target of 70% is missed there.

The first limit on the live load was a share of the free space. On a disk that other work saturated, repair stayed near its
floor while the live load wrote 26 GB, and the open loop overloaded the chain for over 4 s, which the checker reported under
P5. `--max-disk-bytes` now bounds the run. Figures from a shared disk measure the other work.

## What it found

- `ListFiles` and `FileSize` returned too small a size when two indexes held chunks of a file (P3): most tests failed on the
  first run. The registry tests had found it minutes earlier.
- A healthy member was removed for "no disk progress": `verify` in the soak found missing bytes in a chain without a fault.
  The HTTP load test had found it too.

## Long runs

`random-faults --secure` passed for one hour at 5d06950 (50 rounds, 701,399 verified appends, slowest recovery 1.7 s) and for 33 minutes
at 543dc51 (28 rounds, 388,693 appends). Fixes that the simulation found landed after each began, so the hour is due again.

## Results by case

These are single runs on an otherwise idle 32-core AMD EPYC virtual machine, with all nodes and clients on it. Up to six cases ran
at once; those of pause flapping ran in pairs, and those of repair and overload alone. Rows marked tmpfs used `--dir /dev/shm`; the others used one
virtual disk for all nodes. No append failed in any of them. For separate machines see [scale](../docs/scale.md).

### Pause flapping

One of 60 servers pauses for 2 s, under 2,000 appends/s from 600 clients.

| `pause-flapping CASE` | Pauses | Epoch changes (target 0) | p99 | p99.9 (target 250 ms) | Maximum |
| --- | --- | --- | --- | --- | --- |
| `every-minute --duration 61s`, tmpfs | 2 | 0 | 5 ms | 17 ms | 106 ms |
| `every-5s --duration 31s`, tmpfs | 7 | 0 | 6 ms | 49 ms | 106 ms |
| `every-minute --duration 61s` | 2 | 0 | 8 ms | 47 ms | 108 ms |
| `every-5s --duration 40s` | 8 | 0 | 21 ms | 93 ms | 108 ms |

### Fail-over

The gap is the longest time without any receipt. With 4 chains the figure is the slowest append, since appends move to
another chain. The values are for the head, the middle and the tail.

| Scenario | Figure | Measured | Target |
| --- | --- | --- | --- |
| `failover kill-ROLE` | Gap | 28, 130, 193 ms | 500 ms |
| `failover silent-ROLE` | Gap | 4.9, 5.0, 5.1 s | 7 s |
| `failover kill-ROLE-several-chains` | Slowest append | 64, 60, 106 ms | 500 ms |
| `failover silent-ROLE-several-chains` | Slowest append | 108, 61, 82 ms | 500 ms |
| `hung-disk ROLE` | Gap | 5.2, 5.3, 5.2 s | 7 s |

### Bounded epoch changes

A removal normally costs 3 epochs: without the server, with it repairing, and with it as a full member. The limit is 4.

| Scenario | Fault | Epoch changes | Longest gap |
| --- | --- | --- | --- |
| `pause-near-timeout` | 8 pauses of about 5 s | 9 | 5.1 s |
| `crash-loop before-admission` | 50 crashes, each 0.5 s after the start | 3 | 39 ms |
| `crash-loop after-admission` | 11 crashes, each 3.5 s after the start | 5 | 187 ms |
| `partitions --duration 15s` | 9 cases: one link cut, in one or both directions, or a member isolated. Appends must resume while it lasts | 3 each | 0.02 to 5.1 s |
| `proposer-crash` | 6 times a member is killed, then the survivor that has sealed itself; their link has a delay of 100 ms | 24 | 2.4 s |

### Repair under load

The tail of one chain is killed, misses `--deficit` bytes of `mixed` blobs, and restarts under a live load pinned to the
chain. Missing bytes are the sealed lengths of the epochs without it, so they include the live load during its probation.
Copied bytes are its own counter. The spare bandwidth is that of a plain file copy, with direct reads and synced writes,
beside the same live load.

| `repair CASE` | Missing | Live load | Copied / missing (target 1.02) | Time | Of spare bandwidth (target 70%) | Live p99 / without repair (target 2) | Peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady --deficit 10GB`, tmpfs | 10.5 GB | 102 MB/s | 1.00 | 19 s | **9%** | **3.2** (24 ms) | 437 MiB |
| `steady --deficit 10GB` | 10.5 GB | 101 MB/s | 1.00 | 38 s | **16%** | **35** (284 ms) | 462 MiB |
| `steady --deficit 4GB` | 4.4 GB | 101 MB/s | 1.00 | 26 s | **10%** | **7.8** (64 ms) | 436 MiB |
| `interrupted --deficit 4GB`: killed twice more | 3.0 GB | 98 MB/s | 1.00 | 11 s | | (148 ms) | 249 MiB |
| `saturated --deficit 8GB`: closed loop, 512 clients | 3.2 GB | 263 MB/s | 1.00 | 19 s | | (109 ms) | 437 MiB |

Live throughput held, but all three `steady` runs missed both targets.

- Repair ran at 545 MB/s on tmpfs, and at 170 and 279 MB/s on the disk that the source, the target and the live replicas share. That
  is 35 and 22 minutes for 360 GB. The speed varies too much there to show a linear time.
- The copy that defines the spare bandwidth itself raises the live p99 about tenfold on that disk, and repair gives up bandwidth for latency.
- The latency depends on the run. Three more runs of `steady --deficit 4GB --duration 3s` copied about 500 MB/s, with ratios of 1.3, 1.3 and **21**.
  The high ratios that were traced came from periods in which the virtual disk was slow even with repair at its minimum rate. Their cause is unknown,
  as is that of the miss on tmpfs; see the [journal](repair.md). A dedicated disk has not been measured.

`interrupted` uses half of `--deficit` and `saturated` a sixteenth. A deficit of 10 GB needs 60 GB of free space.

### Stale heads and tails

A member is paused, or cut off from its peers and the registry together with some clients. A new epoch takes the same prefix
and writes into one of the old epoch's reservations, and then the member resumes. Throughout, a client sends it appends,
reservations, writes, reads of written and unwritten ranges, sizes and listings in its old epoch.

In each of `stale-head paused-head`, `cut-off-head`, `paused-tail` and `cut-off-tail`, all 632 to 640 requests sent after the change
got `wrong epoch`, and no receipts overlapped.

### Overload

| `overload CASE` | Load on one chain | Result | Epoch changes | Peak memory (target 1 GiB) |
| --- | --- | --- | --- | --- |
| `full-queue` | 2,000 clients send 1 MiB each while the tail is paused for 3 s | 135 accepted; 1,865 `overloaded` before the tail resumed | 0 | 241 MiB |
| `reconnect` | 9,000 clients connect, append and read at once, 3 times | All served in 2.0 s (target 15 s) | 0 | 361 MiB |

### Random faults

`random-faults` runs episodes of 1 to 4 overlapping faults on 3 chains, and checks P5 after each:

- kills and pauses of any number of a chain's servers or of the registry nodes, and a kill of every process;
- isolated servers, one-way, partial and slow links, and lost replies;
- emptied, rolled-back and corrupted disks, and an emptied or rolled-back registry node.

It stays within P1: a chain loses no second disk before the first is repaired, unless every record has 3 copies. Once a minute
it waits for health, runs `verify`, reads everything back, checks and drops the history, and reads a sample of all earlier
receipts. It moves to a new cluster at `--max-disk-bytes` (6 GB), so it can run for any duration. `--seed` selects the
faults, but their timing against the load varies.

One hour with `--secure`, on a disk and processors that other jobs shared, passed with 399 episodes, 1,205 epochs and 560,000 checked
operations. Appends succeeded at most 2.7 s after an episode ended.

### Method

Every case gets a new cluster with 3 registry nodes, and runs two loads at once:

- An open loop of the [load generator](../docs/bench.md) gives the figures: 1,000 appends/s of 4 KiB from 64 clients unless stated.
  Latency counts from the scheduled time, and every append is read back. No append may fail, except in `random-faults`.
- Eight clients issue random operations of every kind, and the [history checker](../docs/testing.md) checks the results.

When the faults stop, each chain must acknowledge an append within 15 s (P5) and return to 3 complete members. The server has
no hooks for any of this:

| Fault | Injection |
| --- | --- |
| Crash; pause or silent failure | SIGKILL; SIGSTOP and SIGCONT |
| Partition, slow link | A TCP proxy per node that identifies the calling process. It holds bytes, and the end of a stream, until the link heals |
| Hung disk | `fsfreeze` of a filesystem on a loop device. This needs root, and is skipped otherwise |
| Empty, old or corrupt disk | The files are deleted, replaced by an earlier copy, truncated or changed while the process is down |

SIGKILL keeps the page cache, so these scenarios do not test power loss. The [simulation](../docs/testing.md) does.

## Summary of single runs before flow control

| Scenario | Result | Target |
| --- | --- | --- |
| `hung-disk` | No receipt for at most 5.3 s | 7 s |
| `crash-loop`: 50 early or 11 late crashes | 3 or 5 epoch changes | 4 per removal |
| `partitions`, `pause-near-timeout`, `proposer-crash` | No receipt for at most 5.1 s | |
| `stale-head` | Every late request got `wrong epoch` | |
| `overload full-queue`: 2,000 clients, 1 MiB each | 1,900 got `overloaded`; 313 MiB of memory | 1 GiB |
| `overload reconnect`: 9,000 clients at once | All served in 2.0 s | 15 s |
| `random-faults`: one hour, 399 episodes | Appends resumed within 2.7 s | 15 s |
