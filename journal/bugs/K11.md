# K11: After a pause of all servers at 90% load, appends are late (open)

Found by `scenario pause-all`. On a dedicated machine, with two or three cases at once, `disks-2s` broke P5 in 13 of 33 runs.
The slowest appends often still took 2 s when the median had fallen to 0.5 s.

**One cause.** A queued append should join a second chain's queue after 0.4 s. If no receipt precedes its first look at the queue, or its
client's backlog is still small, `addDueStandbys` lets it sleep for 1 s instead.

**Failed attempts.** None is in the product.

| Change | Runs of 9 that broke P5 | Without it | `TestBacklogDoesNotPollDuringAPause` |
| --- | --- | --- | --- |
| Join delays of 0.2 and 0.3 s | 2 | 4 | Not run |
| Wake when the second queue is due, then every 0.2 s for a second | 0 | 3 | 8,236 waits, the limit is 6,000 |
| The same, but repeat only while the queue advances | 1 | 3 | 6,243 waits |

Letting the window wake its waiters when a receipt arrives, at most every 0.2 s, passed that test but did not help: with three cases at once,
9 of 12 runs broke P5, against 10 of 12 without it.

**Not tried.** Serving the oldest
append first at the head needs its age in the request.

`load_pause_of_all_servers.py` runs `cpu-2s`, which broke P5 in 2 of 3 runs on 8 cores of a dedicated machine, with other cases on the rest.

On a dedicated 32-core machine, with one case at a time and 3 alternating runs per commit, no append failed:

| Case | 785233b | 5c43b78 |
| --- | --- | --- |
| `cpu-2s` | Failed 3 of 3; slowest append 5.1 to 13.0 s | Failed 3 of 3; 5.4 to 12.3 s |
| `disks-2s` | Failed 2 of 3, once only by its drain target; 4.8 to 5.8 s | Passed 3 of 3; 4.6 to 5.6 s |

## After the fix of the recovery storm

[The storm](../recovery-storm.md) was this bug's cause with TLS and thousands of clients. The scenario has 90 clients and no TLS, and has two others.

**Under disk limits, fixed.** The first join delay now includes the head's mean latency, which needs no further wake-up. These are `disks-2s` runs, four at once on 7 shared cores.

| Rule | Runs that broke P5 | Slowest append that started 12 to 14 s after the pause, s | Slowest that started after 4 to 6 s, s |
| --- | --- | --- | --- |
| Before | 2 of 5 | 2.0 to 2.3 | 2.6 to 3.6 |
| Every join delay includes the head's latency | 0 of 4 | 1.0 to 1.8 | 3.5 to 4.5 |
| **Only the first does** | 0 of 4 | 1.2 to 1.5 | 3.3 to 3.9 |

With every delay shortened, all clients wait at all chains, so the oldest backlog no longer gets the largest share.

**Under a CPU quota, open.** `cpu-2s` broke P5 in all 7 runs, with and without those rules, on a busy machine. No append failed. The slowest took 5.7 to 11.5 s, at a median of about 2 s,
and the backlog drained at -0.3 to 0.9 of the spare capacity. So both the capacity and the order among clients are at fault.
Serving the oldest append of all clients first was not built: a flooding client has the oldest, so it conflicts with equal shares.

## After the oldest call of each token goes first

That order does not apply to the scenario, whose clients have no token. In one run of `cpu-2s` on 4 cores of a busy machine, no append failed and the slowest took 8.5 s, but the backlog grew.
It did so before the pause too: the open loop got 11,000 to 12,000 appends/s, where the closed loop had measured 16,000. So the offered load exceeded the capacity, which no order can mend.

**Under disk limits it is back.** These are runs of `disks-2s`, three or four at once on 4 shared cores. The failures were appends of just over 2 s at the limit of 15 s.

| Build | Runs that broke P5 | Drain, as a share of the spare capacity |
| --- | --- | --- |
| f4b15d34 | 0 of 3 | 1.10, 1.10, 1.17 |
| With persist marks and the new client | 2 of 4 | 0.56, 0.79, 0.84, 0.94 |
| The same servers, and a client without the new moves and window growth | 1 of 2 | 0.82, 1.08 |
| The new client, and servers that state the log format without marks | 0 of 4 | 0.95, 1.25, 1.28, 1.31 |

The last build was a crude edit that also caused 15 epoch changes per run, so it shows nothing. **The marks are not the cause:** they raised the capacity by 4.5%, and the scenario offers 90% of it.

## Two further causes

- **Under a CPU quota, healthy heads were removed as slow**, 3 to 9 epochs per run. See [slow-members.md](../slow-members.md#a-saturated-head-is-not-slow).
- **Equal shares let the clients' backlogs drift apart.** See [backlog-order.md](../backlog-order.md).

With both fixed, on a quiet machine and beside 8e288490:

| Case | 8e288490 | After |
| --- | --- | --- |
| `disks-2s` | Passed 3 of 3; slowest append 4.5 to 5.1 s | Passed 3 of 3; 4.4 to 4.5 s |
| `cpu-2s` | Failed 2 of 3; 4.8 to 14.0 s | **Failed 2 of 3**; 4.5 to 5.7 s |

**Still open.** In the failed runs the backlog drained at 0.1 and 0.5 of the nominal spare capacity. The goodput varied from 13,000 to 15,800 appends/s between intervals of 2 s, and 13,200 to 13,900 were offered.
No epoch changed there in either version: the removals need cores that other work shares.

## The capacity under a CPU quota is not constant on this VM

In a profile of `cpu-2s`, the backlog had fallen from 34,000 to 14,000 appends within 6 s, at up to 18,000 a second. The goodput then fell to 3,600, with the same offered load.
At that moment all nine servers began to spend far more time in clearing new pages of tmpfs: from 5% of a head's CPU to 45%, and from about 0.3 to 10 ns per byte. The VM returns free pages to its host, whose faults count against the quota.

That explains one run, and not all. Five runs that freed touched memory just ahead of the servers also failed, at a load average of about 100. So did one on a disk, on saturated cores. In most runs the goodput was below the offered load before the pause.
The scenario offers 90% of one measurement, and the goodput of an interval of 2 s varied by a factor of 2 to 5. [recovery-results.md](../recovery-results.md) has the last runs.

[The pacer of writes](../keyed-backlog.md) does not close it: `cpu-2s` broke P5 in its one run on 6 shared cores. The theory of page allocation was not tested further.
