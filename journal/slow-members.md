# Slow members

## Problem

A member that ran 10 ms of every 100 was never removed, because only its disk was compared. Keyed appends waited 25 s. Plain appends waited up to 7.5 s,
because such a head answers probes and commits, so it is neither silent nor stalled.

## Which member is slow

The head does several times the work of the others, so every passive measure blames it when the whole chain is overloaded.

| Option | Why not |
| --- | --- |
| Heartbeat round trips, or commit latency by member | A saturated head has the longest, and its successor would be no better |
| Timer lateness minus CPU time | Under equal CPU quotas only the head is throttled |
| The length of the gaps | A quota with a period of 100 ms makes the same gaps |
| Remove the head and see whether that helps | It removes a healthy member once per overload |
| **The same test on every member** | Chosen |

Two late timers in sequence make a server spin one task for 0.1 to 1 s. Its availability is the larger of that task's running time and the process's CPU time per processor, as a share of the test.
Only a result under a third makes the others test themselves. Disk, processor and link now share one rule: a slow member is treated as silent, so the seal does not wait for it either.

Wrong at first:

- **A factor of 4, and a timer that one equal result restarts.** With nine servers on one core, the slow one measured 0.03 to 0.44 and its peers 0.10 to 0.56, so it was never removed.
  The factor is 3, and the timer now runs backwards during an equal result.
- **Fixed timer intervals.** A tick of 500 ms that starts when the process resumes ends 5 ms before a later resumption, every time. Intervals are now up to a quarter shorter at random.
- **Tests whenever timers are late.** In an overload of nine servers on one core, 28 tests took about a tenth of it. A test now yields to other tasks, and equally starved members wait 8 s. That left 11.

A process that runs for over 0.1 s at a time is tested for a third of its last delay. One that is stopped for 2 s at a time and then runs for over 1 s counts as pausing, and stays.

## Leaving a slow chain

An attempt moves once it has taken 400 ms, its own head reports late timers or a queue of 100 ms, and another head's probe predicts a third of its age. The chain is then avoided for 4 s, whatever receipts arrive.
A large blob compares with the client's recent receipts instead, and only if a copy would take under 0.5 s.

| Version | Failure |
| --- | --- |
| No probe of the own head | A single held request moved, and 65 of 9,900 appends were stored twice after a pause of all servers |
| Compare the two probes instead of the age; the other chain's mean latency counts too | Stale values of 300 and 100 ms blocked the move for 0.9 s |
| 250 ms, and only the other head's probe | After a pause of all servers at 90%, 7,500 of 75,000 appends moved and 2,000 were stored twice, against 340 without the rule. A head does not see the backlog in its sockets. Now the age must also be twice the other chain's recent peak: 500 moved, and 180 were stored twice |
| Any probe of the own head that takes 100 ms | Behind a saturated link the write arrives before its cancellation. `surge links-150-full` stored 2.2 and 2.4% twice, against 0.05% without the rule and as built |
| Large blobs by mean latency | On a slow client link, a blob was sent twice |

## The connections after a fail-over

Appends that had moved still took up to 1.4 s when the chain changed its epoch, 3 s after the fault: all 450 clients connected to the new head at once, on the core that the other chains shared.
They do not even use a chain of two members. Servers now report their number of connections, and such a client polls at a random time within 10 ms per connection, up to 6 s.
A fixed spread would delay a lone client for nothing.

## Results

These ran on a shared machine with TLS, with 3 chains on one core and 450 clients, at roughly 60% of a capacity that varied by a third. Runs did not alternate. "Before" is f4b15d34, once each. Bold figures miss the target.

| Fault | Slowest plain append before, s | After, s | Slowest keyed append before, s | After, s |
| --- | --- | --- | --- | --- |
| Slow head | 7.5 | 0.61, 0.76, **1.13**. With an avoidance of 2 s: 0.80, 0.93, **1.2, 1.4, 1.8** | 10.9, until the fault ended | 1.0 to 1.5 |
| Slow tail or middle | 0.65 | 0.26, 0.33 | 0.66 | 0.25, 0.32 |
| Silent head | 1.4 | 0.41 | 6.3 | 3.0 |
| Silent or cut-off tail | 1.1 | 0.84 | 5.3 | 3.1 |
| Killed head | | 0.77 | | 0.50 |

In the traced miss, the healthy chains on that core had stalls of 0.2 to 0.4 s at the same time, so the append rightly saw no faster one.
One stream of 8 MiB parts at 168 MB/s on 4 chains waited at most 0.38 s for a paused head, 0.45 s for a slow head and 0.44 s for a slow tail. Before, a slow head cost it 6.9 s at 126 MB/s.
A closed loop of 16 such blobs that saturated the core took up to 1.2 s without a fault, and **up to 2.9 s** with one.

The longest request of any kind after a kill under 900 clients was 0.8 and 1.1 s, both a follower's.

## A saturated head is not slow

Under equal quotas of 0.1 core, `pause-all cpu-2s` changed epochs 3 to 9 times per run, each time for a head whose "processor is much slower". The repairs then took the capacity that the backlog needed.
The head got 0.1 core like its peers, but spread it over 5 processors, so its availability was 0.02 against their 0.1. Servers that share saturated cores have the same bias.

A test now also reports the CPU time that the process got. A peer that is itself limited, with an availability under 0.8, must have got three times as much. Since then no run has changed an epoch.

| Option | Why not |
| --- | --- |
| Do not divide by the processors | A head that is stopped 90% of the time and has 8 cores measures 0.8, and stays |
| Read the cgroup's quota | It misses shared cores |
| Peers test all their processors | That takes the shared cores from the saturated head |

## Returning to a slow chain

With a slow head, the late appends were of two kinds. Clients returned after 4 s, or after 250 ms if they had taken the head for silent, and each got stuck again.
And a hiccup of 400 ms on the healthy chain blocked the move for over a second, although that chain's receipts took 10 ms.
A client now returns only once the head's probe no longer reports starvation, unless its other chains are late too. A quick receipt halves a chain's peak. The two were timed only together.

These are the slowest plain appends on a quiet 32-core machine, with TLS, 3 chains, 450 clients and the fault at a head. The cases ran side by side, three times each. Bold figures miss 1 s.

| Nine servers on | Version | Slow, s | Pause of 2 s, s | Silent, s |
| --- | --- | --- | --- | --- |
| One core, 3,000 appends/s | 8e288490 | **4.3, 2.8, 3.0** | 0.65, 0.92, 0.56 | **1.7, 1.3**, 0.53 |
| | Now | **1.8, 2.6, 1.9** | 0.52, **1.07**, 0.64 | 0.37, 0.37, 0.46 |
| Three cores, 9,000 appends/s | Now | 0.48, 0.24, 0.49 | 0.13, 0.11, 0.08 | |
| Two cores, 5,000 appends/s, a failure timeout of 300 ms | Now | 0.41, 0.52, 0.27 | 0.80, 0.48, 0.25 | 0.27, 0.19, 0.09 |
| The same, keyed appends | Now | **1.001**, 0.60, 0.67 | 0.38, 0.44, 0.35 | 0.38, 0.38, 0.25 |

That machine could not cut a link, and the silent runs ended before their read-back for the same reason. On two shared cores at 3,500 appends/s, single runs took 0.33 s with a cut-off head, 0.20 s with a silent one
and 0.44 s during a repair, and every receipt was read back.

**What remains on one core.** 3,000 appends/s are 60% of its closed-loop rate, but keep it 75 to 99% busy, because an open loop has smaller batches and the other request kinds keep their rate.
The slow head then gets a third of what its peers get, so it is often not removed, and the healthy chains stall for 0.5 s at times.
One such stall follows the start of all scrubbers at the same moment. "Start the scrubbers of a host at different times" was reverted unmeasured, since a test depends on that time.
