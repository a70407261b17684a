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
