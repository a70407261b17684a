# Runs on separate machines

Every attempt, in order. Method, hardware and current figures are in docs/scale.md.

## Faults

3ef0078 passed at the first attempt: 839,354 operations, 6 recoveries checked against P5, 0 violations. It predates the registry
backoff and the congestion rule below. A script generated the histories' fault records from the planned injection times.

72df16a passed a longer plan that adds the runbook's procedures: 992,292 operations, 9 recoveries, 0 violations, 9 intact replicas.
Its longest append took 23.7 s and returned 9 s after a split with a power loss had healed. Every chain was writable after 1 s, but the
load process held about 30,000 waiting appends and its own sampler ran 3 s late. Each waiting call wakes 10 times a second, which is the
likely cause; that process was not profiled. The test script ran `--format-only` before the stopped server had released its lock. That
was refused, correctly, and the step was repeated after the load.

543dc51 changed the client once more, so the plan was repeated on it, with that script fixed: 915,957 operations,
7 recoveries, 0 violations, and a longest append of 8.8 s. Two of the nine faults ended only 15 s or less before the next one,
so their recoveries were not checked.

Calibration of one chain on 2-core machines: 5,450 appends/s at 4 KiB, and 54 MB/s mixed against 45 for the reference pipeline.

## 1,000 servers

1. 345e753, 3 to 180 chains. Void: the script started the load before the registry had a map.
2. 345e753 again: the first four rows of the throughput table. The 180-chain cluster had 14 epoch changes under a load without
   faults. Its logs were lost. The guess was 9,000 clients downloading the map from 9 endpoints, so `init` now lists 100 (c948fd1).
   The 333-chain run after that had none, but the cause is not proven.
3. 345e753, 333 chains: **the registry did not form for over 70 s**. Servers without a map polled 4 to 5 times a second,
   proposals repeated every 1.75 s, and TLS handshakes timed out after 3 s and began again. e812b10 follows each call with a random
   delay in proportion to its duration, and gives handshakes 10 s: 18 s to 333 complete chains. The two were not measured apart.
4. Same run: **`status` called 997 of 1,000 servers unreachable** (365 of 540 in attempt 1), because all handshakes shared one 0.8 s
   deadline on 2 cores. 389a631 keeps 64 in flight.
5. 06362cb with those three changes: 153,096 appends/s, the pauses, and the loss of 11 hosts. Only 20 of 37 load processes started in
   time for the loss, hence its 12,000 appends/s. In the full restart that followed, every chain was writable after 10.7 s, but one
   load machine failed 133 appends. Idle figures of attempts 1, 2 and 5 overlapped the clients' connection phase and were discarded.
6. 1376737: idle figures of fresh clusters. A restart without load (the load missed its start time): 5.9 s.
7. 1376737, a restart under load, with four client builds on 9 or 10 load machines each. **Both guesses were wrong**, and neither
   change was kept. The load machines had under 4% idle CPU in every variant. The next step is a CPU profile of that period.

   | Client | Median of the longest append (the outage lasted 12 to 17 s) |
   | --- | --- |
   | Unchanged | 23.5 s |
   | At most one new chain per second after the fourth (the retry budget already bounds this) | 23.7 s |
   | Slower polls, and rotation among servers every 4 s instead of 0.5 s | 23.9 s |
   | Both | 23.6 s |

8. 83942c3 with a profiling endpoint, the same restart. Chains formed after 10 to 18.5 s and **22,673 appends failed**. On the load
   machines, 36% of the process's CPU time was dialing and TLS handshakes, 27% the waiting appends' loops, and 9% JSON.
9. The same with 8-core load machines, expecting the problem to vanish. **No chain formed for 74 s, until the load had ended, and 995,386
   appends failed.** The slow load machines had been protecting the servers, which were now at 100% CPU, 36% of theirs in handshakes,
   with the registry starved. In a mock, one client with 7 appends/s sent 230 writes, 35 polls and 4 to 6 dials a second, because each
   waiting append retried by itself. The variants of attempt 7 had left those writes alone, and shared the servers with unchanged clients.
10. A circuit breaker per head and tail, pollers that share one rate, and one map refresh per 3 s (72df16a), not measured apart: 10 writes,
    12 polls and 2 dials a second in the mock. No append failed in any of four restarts:

    | Registry | Load machines | Every chain writable | Backlog cleared |
    | --- | --- | --- | --- |
    | On three server machines | 8 cores | 15.1 s | 15.3 s |
    | The same | 2 cores | 15.8 s | 18.6 s |
    | The same, a new deployment | 8 cores | Logs not collected | 12.6 s |
    | On three 8-core machines of its own | 8 cores | 7.1 s for the last server | 4.8 s |

    In the second run the registry's machines were at about 95% CPU while the median server machine was at 40%.
11. 72df16a: 153,287 appends/s, the pauses and the loss of 11 hosts, this time at the full 22,200 appends/s. The smaller clusters and the
    idle figures were not repeated.
12. e093cd5 and e0bb195, three restarts each with the registry on shared hosts: 10.1 to 11.2 s, then 7.0 to 8.0 s (journal/registry-restart.md).
13. c676ba5, new machines. **The restarts took 10.1, 8.4 and 10.7 s, above the aim of 8 s** that attempt 12 had just
    met with the same registry code. In the first two, half and a tenth of the servers needed over 5 s, which suggests that their first
    proposal failed; the logs were not examined. In the third, nine tenths had an epoch after 3.4 s and the backlog took the rest.
    333 chains reached 156,818 appends/s, more than before, but **78% of linear instead of 84%**, because the 9-chain clusters gained more.
    The first idle measurement overlapped the start, read only 184 of 1,000 servers and was repeated. The sum of epochs was 483 before and
    after the pauses; its value before the closed loop was lost.
14. c676ba5 on 333 machines with 3 servers each, to compare 3 and 333 chains at one density: **72% and 73% of linear**, with no epoch change.
    Per machine, 3, 33, 111 and 333 chains took 3,179, 3,144, 2,594 and 2,275 or 2,309 appends/s. The load machines were busier than
    the servers (a median of 91% against 73%). The first run's seconds were 126, 484, 746 and then 820 to 868 thousand appends. Guesses, none tested: a network of this size delays the
    first packets to a peer; 450 clients per load machine reach 333 heads instead of 3, so its tunnel batches less; and clients change chains
    during the slow start, which costs handshakes. Larger load machines and a longer run would separate them.
15. 5b63577 on one machine. The first run that killed 100 servers had 33 failed read-backs: the script had killed exactly the 100 endpoints
    that it gave to `bench`. It was repeated with other victims. The first run's longest append, on a reopened cluster, was 6.2 s.
    Ready in 8 s, and in 9 s after a restart; 13,500 appends/s in a closed loop, and 32,900 when the machine was nearly idle. At 10,000
    appends/s, the longest append took 4.9 s under pauses, without an epoch change, and 2.4 s after the kill.
16. 32c85a8, the figures in the docs: **93% of linear**, where attempt 13 had 78%. The method changed in three ways, not measured apart,
    so the gain cannot be credited to the code. The load machines had 4 cores instead of 2, and 333 chains kept them 50% busy, which is all of
    2 cores; the small clusters kept them 34% busy. Runs lasted 20 s instead of 15 s, and the first second has about 60% of the final rate. The small
    clusters covered all 111 machines instead of 18. Attempt 14 was not repeated, for lack of budget.
    `init` puts all 9 chains of a host on the same three hosts, so hosts were lost twice: every tenth, and 11 adjacent ones.
    **The first restart took 10.2 s**, the others 4.7 and 6.3 s. In its first 17 s, 408 proposals were abandoned; those sampled had timed
    out on the registry after 1.5 s or lost to another proposal. The longest append, 14.7 s, includes an outage. At the first start,
    333 chains needed 420 to 449 epochs. When idle, one registry node held 1,016 of the three nodes' 1,104 sockets.
17. 32c85a8 on one machine with a load average of 168 from other jobs: ready in 37 s, 2,422 appends/s, the longest 6.1 s. **The script
    reached its timeout of 235 s** before the load with pauses had a result, so the pauses, the kill and the restart were not measured.
18. 42947ba on one machine with a load average of 28, the figures in the docs. **After the kill of 100 servers, 6 appends failed and the median
    took 32 s**, against a longest append of 2.4 s in attempt 15. The victims differed; 90 chains lost members, and 10 of them became unwritable. The
    load average reached 962. Latencies count from the scheduled time and exceeded the 30 s timeout by up to 18 s, so the generator itself ran late.
    The guess is that fail-over on saturated processors started a backlog that fed itself; a regression is not excluded. The history passed `check`, but
    had no fault record, so P5 was not checked. Not repeated. The next step is to alternate this build with 5b63577 on an idle machine, with profiles.

## 20 chains at 150,000 appends/s

1. 79efbbe, stopped after 94 s: the rate held with no failed append, but p99 was about 3 s. Three heads ran on machines with 9 to 16%
   steal time and took about 5,000 of their 7,500 appends/s. **Clients never left them**: a chain that answers is not stalled, and the
   stall timeout grows with the queue.
2. 79efbbe, leaving a chain for 10 s after 3 receipts later than 150 ms, and no further chain until 10 s without a late receipt. p99
   was about 0.25 s at first. Then clients whose second choice was slow too accumulated on the slowest head and never left, and three fast
   chains filled their disks. Over 182 s: 223 failed appends, p99.9 17.9 s. 39 of 40 histories passed `check`; one had not finished.
3. c223944 with `placement.CongestionDetector`, whose interval between moves triples instead. The mixed profile: 1,377 MB/s against 1,266.
4. The same build, with the heads on the 20 machines that had shown the least steal time and CPU use: no failed append, p99.9 259 ms,
   and no epoch change but the crashed head's three. **The client and the placement changed together**, so their shares are unknown. The
   detector did act: chains ended with 2.7 to 7.5 GB. One of the 40 checks was again still running when the results were collected.
5. The same build, 34 chains: 2,124 MB/s mixed against 1,986.
6. 72df16a on new machines, heads as `init` placed them: no failed append, all 40 checks passed, **p99.9 608 ms**. The chains ended
   between 43 and 99% full, and two were full. These machines were slower: the reference pipeline reached 927 MB/s instead of 1,266.
7. 72df16a, mixed, three alternating pairs: 1,070, 1,046 and 962 MB/s against 944, 926 and 927.
8. 543dc51, 34 chains: 1,911 and 1,859 MB/s against 1,653 and 1,645, **below 2 GB/s** on these machines. With 3 servers on each of the
   same 102 machines: 3,270 MB/s, in one run and without the reference pipeline.
9. e0bb195 with clients that leave at random (journal/load-spreading.md), 90 s: no failed append, p99.9 158 ms. A closed loop gave 338,884
   appends/s of 4 KiB, and 1,739 MB/s mixed against 1,381.
10. c676ba5, 210 s: p99.9 204 ms. Mixed: 1,529, 1,511 and 1,523 MB/s against 1,241, 1,282 and 1,312, and 2,098 and 2,090 with 40 chains.
    One chain was full at the end. **The machines of 9 and 10 were 35 to 50%
    faster than those of attempt 6** by the reference pipeline, and the data path had changed too, so the gain from 608 ms is not the client's
    alone. Chains ended between 51 and 99% full, so clients did leave some of them. The script's server side waited for the reference
    processes until its timeout; the load had finished by then.
11. 32c85a8, the same 210 s on machines that were 21% slower by the reference pipeline (1,014 MB/s): **p99.9 9.1 s, and all 40 histories
    violated P5**. No append failed. Heads took between about 4,000 and 13,000 appends/s, so the fast chains filled their 8 GiB disks first: at about
    175, 183, 189, 193 and 197 s, and 7 by the end. From about 193 s the rest could not take 150,000 appends/s, and the queue took until
    218 s to drain. Only the start of each report was kept; it shows appends that were waiting 15 s after the last pause. Pooled over the 39 histories
    whose latencies were collected, p99.9 was 231 ms up to 180 s, 229 ms up to 190 s and 360 ms up to 195 s.
    The mixed figures in the docs are from these machines. 40 chains no longer reached 2 GB/s, so 60 were run; only the rates of those three
    runs were collected, not their error counts.
12. 42947ba, new machines, once. Attempt 11 left the median disk 85% full, which is no room for the unequal shares of
    unequal machines. So the data moved to the root file system, with 24 GiB free and without the data disk's loop device; duration, rate, clients
    and faults stayed. All histories passed, but **p99.9 was 561 ms** (485 ms in the best process, 542 ms in the median one). Chains ended with
    3.5 to 13.0 GB. 10 of the 20 heads had 8 to 24% steal time, against 2 in attempt 11. The repair took 33 s instead of 0.6 s. Of the 34 seconds in
    which the median process had an append above 450 ms, 15 followed a pause and 9 the start of the repair. The reference pipeline was not run on
    these machines. Five runs of this load without several full chains have now given 158 (over 90 s), 204, 259, 561 and 608 ms, on different builds: the result
    depends on the machines, and the target is not met reliably on this network. A slower build cannot be excluded, though the mixed profile's ratio
    to the reference pipeline is unchanged.
13. 5db4db5 and 07ae775, with probes, windows and admission: the setup of attempt 11 (8 GiB, 210 s), twice on the same machines, with 4-core load
    machines. 31,500,000 appends each, none failed, no epoch change but the crashed head's three, and all 80 histories passed P5 with 3 recoveries each.
    p99.9 was 409, 474 and 538 ms in the best, median and worst process, and then 589, 657 and 857 ms. **The target of 250 ms is missed.**
    The median process had a p99 of 59 to 258 ms in nearly every 5 s interval, with or without a fault, so the pauses are not the main cause;
    the tunnel and steal time were not measured. 5 chains were full at the end of each run, and chains held 3.5 to 8.0 GB. In the last 5 s the p99 rose to 702 and
    875 ms, and 3 to 5% fewer appends completed. Attempt 11 had 7 full chains, so **this is not the same overload**: a longer run would have exceeded the
    capacity of the remaining chains, which no flow control can prevent.
14. A quarter of that cluster (5 chains, 37,500 appends/s), with a UDP echo between the machines and every slow append's chain. Heads took 4,000 to 12,000
    appends/s, and the slowest had 13 to 28% steal time. 81% of the appends above 250 ms followed the pause of a middle server, 2% the kill, and under 1% the pause of a head.
    The pause sent a quarter of its chain's clients to a head that was saturated already, and **they stayed there for 6 s after it**: the interval between a client's
    moves was reset only by 16 timely receipts in a row, so it had grown to many seconds. With 3, the head recovered within 1 s in three runs. Appends above 250 ms around
    the pause numbered 80,000 before, and 3,300 and 13,900 after. A limit of 75 or 100 ms for a late receipt, and a longer avoidance, made no difference beyond the spread.
    Appends that are in a batch when a later member pauses still take 450 to 700 ms: 130 to 400 ms until the head reports the stall, and then the hedge delay.
15. 7f9dd9e, the setup of attempt 13 with a pause of each role, twice on the same machines. A first try missed its start time and sent no load. None of the 63,000,000 appends failed, and all
    80 histories passed P5. No server exceeded 448 MiB.

    | Run | p50, ms | p99, ms | p99.9 of the best, median and worst process, ms | The longest, ms | Appends above 250 ms (31,500 allowed) | Chain sizes, MiB |
    | --- | --- | --- | --- | --- | --- | --- |
    | 1 | 27 | 247 | 392, 404, **421** | 1,407 | 305,517 | 4,012 to 7,809 (full) |
    | 2 | 20 | 144 | 238, 250, **270** | 778 | 31,615 | 5,345 to 7,691 |

    **The target is still missed, and the faults are no longer the cause.** The 5 s after each pause had 2,400 to 5,300 slow appends in run 1, like any other 5 s, and 465 to 774 in run 2.
    Nearly every second with many slow appends had UDP echoes of 60 to 250 ms between that chain's machines, whose steal time was up to 36%. The last 5 s of run 1, when the
    fastest chains were full, had 38% of its slow appends.

Attempts 1 to 8 here, 1 to 11 above and the first fault runs used about 700 core-hours, the attempts up to 10 here and 14 above
about 420, and the later ones 258.

## Deployment

`init`, copying `hosts/HOST/`, `--format-only` and `admin init-registry` worked as documented, and `init` takes about 1 s for 1,000
servers. Awkward:

- Servers learn the first map at different times, so up to half of the chains start with 2 members and need a second epoch.
- `declare-lost server` advises `admin replace` although a spare takes over by itself.
- The runbook says that a replacement machine gets a new host name. The old name with `--format-only` also works.
- A client gave up after 2 s if every endpoint refused connections, so a load that started with the servers failed. Writes now wait.
- `status` still advises `declare-lost` for a second or so after that command has returned.
- The systemd units were not used: the last runs started their commands as the user `chainstore` with `setpriv`.
- `status` shows a full chain as `read-only`, like one with a single member.

## Full tables

The fault run is that of c676ba5. Its [repeat on 32c85a8](independent-check.md#third-round) passed. The other tables are the last attempts above.

**Hardware.** AMD EPYC virtual machines with 4 GiB per core and, unless stated, an 8 GiB virtual data disk that syncs in under 1 ms.
The network is a tunnel in user space with a round trip of at least 2 ms; under load the servers use under half of the CPU time
that their machines spend. Machines differ in speed by up to a factor of 2, and speeds vary between runs. Load comes from
[`bench`](../docs/bench.md) on other machines, one process each. A latency is that of the worst process.

### Faults on real machines

3 chains, 3 registry nodes and 3 spare or replacement servers ran on twelve 2-core machines, with two data directories per
server. For 615 s they served `record` (16 clients), 1,000 appends/s from `bench`, and a
[separate checker](independent-check.md) with 48 Go, HTTP and command-line clients. Power loss drops every
unsynced write. Each replacement followed the [runbook](../docs/runbook.md), and at least 17 s separated the faults below.

`check` found no violation of P1 to P5 in 736,173 operations and 20 recoveries. None of the 615,000 `bench` appends failed or
read back wrong, and `verify` found all 9 replicas intact. The separate checker found no violation of P1 to P5 in 390,628
operations, but its verdict is FAIL: **at least 6 of 12,550 keyed appends were stored twice**, because their key's chain was full
during the first attempt ([since fixed](deduplication.md#a-redirect-is-two-steps)). No key had two receipts, and `cat` returned
each blob once.

A pinned append waits for its chain. A plain one moves to another, if the fault leaves one.

| Fault | Longest pinned append | Longest plain append |
| --- | --- | --- |
| Power loss on a head | 0.7 s | 0.3 s |
| Power loss on a whole chain, for 3 s | 3.9 s | 0.2 s |
| Power loss on every machine, for 3 s and for 2 s | 4.6 s, 3.5 s | 4.5 s, 3.5 s |
| One server of every chain cut off from the other servers for 10 s | 5.9 s | 6.4 s |
| One-way partitions of every chain for 9 s, outbound and inbound | 5.4 s, 5.9 s | 6.1 s, 5.3 s |
| Every chain split for 16 s, with power loss on every machine during the split | 17.3 s | 6.4 s |
| Every machine cut off from all others and from the clients for 15 s, with power loss | 17.6 s | its timeout of 8 s |
| 15% packet loss and 10% reordering on every machine | 3.1 s | 1.9 s |
| A disk limited to 10 operations/s, while other chains have pauses of 11 s and 2 s | 5.1 s | 2.0 s |
| Clock jumps of +1 day, +1 hour and -30 minutes and back, with power loss on one machine | 0.8 s | 0.3 s |
| A full disk, with power loss while it is full | 1.2 s, or `no_space` | 0.3 s |
| A data directory lost, declared lost and replaced, with power loss on every machine before its repair ends | 7.6 s | 4.3 s |
| Power loss on a chain, of which one machine is destroyed | 5.3 s | 0.3 s |
| That server declared lost; power loss on the head and on the spare, before it joins | 3.7 s | 0.5 s |
| A machine with a server and a registry node destroyed | 5.2 s | 0.4 s |
| New machines replace both | 0.8 s | 0.6 s |
| A running server replaced | 0.5 s | 0.5 s |
| Every registry node emptied, and the registry rebuilt | 1.7 s | 1.3 s |

The appends of 17.3 s and 17.6 s waited for the end of their partition, and returned within 3 s of it.

### 20 chains, 9,000 connections

60 servers ran on 8-core machines, with the heads where `init` placed them. 40 load machines with 4 cores each ran:

```sh
chainstore bench --profile 4k --connections 225 --rate 3750 --duration 210s --verify-every 100 --history history.jsonl
```

That is 150,000 appends/s. Each minute one server paused for 2 s. One head was killed, returned after 20 s and was repaired; only
its chain changed its epoch. In both runs below, all 31,500,000 appends succeeded, every 100th was read back without a mismatch, and
`verify` found all 60 replicas intact.

| Space per server | p50 | p99 | p99.9 (target 500 ms) | Longest | `check` |
| --- | --- | --- | --- | --- | --- |
| 24 GiB | 36 ms | 284 ms | **561 ms** | 1.5 s | All 40 histories pass |
| 8 GiB; 7 chains became full | 27 ms | 3.4 s | **9.1 s** | 17.3 s | **All 40 violate P5** |

**Both runs miss the target.** The heads' machines have little headroom at this rate, although at least half of their CPU time is
idle. The likely limit is the tunnel; some heads took well under their share of 7,500 appends/s. Clients move to the faster chains, which stored
up to 3.7 times as much as the slowest.

- With 24 GiB, on other machines, most seconds with appends above 450 ms followed a pause or the start of the repair.
- With 8 GiB, the first of the fast chains was full after 175 s. Over the first 190 s, p99.9 was 229 ms (39 of the 40 histories, pooled). Then the
  remaining chains could not take the offered rate, and appends were still queued 15 s after the last pause. Add chains before several are full.

The mixed profile ran in a closed loop of 9,000 connections for 12 s. It alternated with an untuned chain without TLS, index or epochs
on the same 60 machines:

| Chains | Servers per machine | chainstore, MB/s | Bare chain, MB/s | Ratio (target 90%) |
| --- | --- | --- | --- | --- |
| 20 | 1 | 1,209, 1,224, 1,239 | 1,014, 1,012, 1,017 | 119 to 122% |
| 40 | 2 | 1,717, 1,645, 1,663 | not run | |
| 60 | 3 | 1,961, 2,000, 2,017 | not run | |

The network caps 20 chains below 2 GB/s here. It takes 60 chains, so that every machine's tunnel carries a head, to reach
that rate in two runs of three.

### 1,000 servers

111 server machines have 2 cores each, and three per cluster also run the registry. 37 load machines have 4 cores each.

#### Throughput

Each load machine runs `bench --profile 4k --connections 450 --duration 20s`, a closed loop. The same machines are divided into
independent clusters that run at once, with one load machine per 3 server machines. The first and last rows alternated three times.

| Chains per cluster, 9 servers per machine | Clusters | Machines in all | Appends/s in all | Per machine | Of linear (target 80%) |
| --- | --- | --- | --- | --- | --- |
| 9 | 37 | 111 | 220,502, 219,510, 226,208 | 2,001 | 100% |
| 36 | 9 | 108 | 205,394 | 1,902 | 95% |
| 108 | 3 | 108 | 202,140 | 1,872 | 94% |
| 333 | 1 | 111 | 204,046, 205,525, 211,967 | 1,866 | 93% |

The median server machine was 80 to 82% busy in every run, and the median load machine at most 51%. In the first row every machine
also runs a registry node, which takes about 2% of its CPU time.

A cluster of 3 chains needs 3 machines, and so has only 3 servers on each. 37 such clusters took 2,871 appends/s per machine.
**333 chains reach 65% of that**, but with three times the servers per machine, which alone costs 30%. 333 chains on 333 machines
have not been measured with this version.

#### Idle cost

Means over 12 s of all 972 to 1,000 empty servers:

| Chains per cluster | 9 | 36 | 108 | 333 |
| --- | --- | --- | --- | --- |
| CPU per server, % of a core | 0.92 | 0.94 | 0.95 | 0.96 |
| Sockets per server, listeners included | 8.8 | 8.5 | 8.4 | 8.4 |
| Registry requests/s per server | 0.53 | 0.53 | 0.52 | 0.52 |
| Resident memory per server, MiB | 40 | 40 | 41 | 43 |
| CPU of the busiest registry node, % of a core | 7 | 15 | 27 | 46 |

#### Failures

333 chains and a spare, with 3,330 clients. No append failed or read back wrong, and the 37 histories of each load passed `check`.

| Event | Result |
| --- | --- |
| First start, until every chain has 3 complete members | 14 to 15 s |
| `chainstore status` | 0.8 s; 1.6 s with 11 hosts silent |
| A 2 s pause every 3.6 s for a minute, at 66,600 appends/s | No epoch change, p99.9 219 ms, the longest append 0.5 s |
| 11 hosts cut off for 20 s at 22,200 appends/s: a registry node and one member of 99 chains | The longest append 6.7 s; all chains writable |
| The same with 11 adjacent hosts: a registry node, 27 whole chains and two members of 9 | The longest append 5.8 s; the other 297 chains writable |

Then every server and registry node lost power three times, while the clients went on offering 22,200 appends/s.
Times count from the restart, and P5 allows 15 s.

| Outage | First receipt | Every server in an epoch | End of the last append that took over 1 s |
| --- | --- | --- | --- |
| 4 s | 3.1 s | 11.3 s | 10.2 s |
| 4 s | 2.6 s | 6.5 s | 4.7 s |
| 9 s | 3.1 s | 7.1 s | 6.3 s |

#### On one machine

`chainstore dev --chains 333 --spares 1` on tmpfs and 32 cores that other jobs shared, without TLS. The 1,000 servers take 13 GB of memory and
11 GB of files. 3,000 clients append 4 KiB, and each of these loads nearly saturates the processors.

| Event | Result |
| --- | --- |
| Start; restart of everything | Ready in 8 s; 8 s |
| A closed loop | 29,800 appends/s |
| A 2 s pause every 3.6 s, at 10,000 appends/s | No epoch change, no failed append, the longest 2.9 s |
| 100 random servers killed, at 10,000 appends/s | **6 of 200,000 appends failed; p50 32 s, the longest 48 s** |

**The last row misses P5's 15 s.** Nothing read back wrong. The load generator shared the processors and ran late; the cause is not established.
While other jobs saturated the machine, the start took 37 s and the closed loop reached 2,400 appends/s.

## Summary of 1,000 servers at 32c85a8

| Case | Result |
| --- | --- |
| Closed loop, 3 runs | 204,000 to 212,000 appends/s: 93% of 37 separate clusters on the same machines, or 65% if those have a third of the servers |
| An idle server | 1% of a core, 43 MiB and 8 sockets, whatever the cluster's size |
| The busiest registry node, idle cluster | 46% of a core |
| First start; `status` | 15 s; 0.8 s |
| A 2 s pause every 3.6 s, at 66,600 appends/s | No epoch change; the longest append 0.5 s |
| 11 hosts cut off, at 22,200 appends/s | The longest append 6.7 s |
| Power loss everywhere at that rate, 3 times | Backlog cleared 4.7 to 10.2 s after the restart |

In a closed loop of mixed sizes, 20 chains took 1,224 MB/s: 1.2 times a bare chain without TLS, index or epochs. The target of 2 GB/s
took 60 chains on the same machines. Both are medians of 3 runs.

## Questions for the new append path

One machine cannot answer these, because its servers share processors, one disk and a loopback without delay.

1. On separate machines, does a chain beat NATS in throughput and latency? What does the persist mark gain? Does every receipt survive real power losses? Three servers and one load machine suffice.
2. With 20 chains on 60 machines and 20,000 TLS clients, where does the time of the archive's peak go? Does it hold with a p99.9 under 250 ms through pauses, a crash and a repair, beside a stream and its follower? Does the throughput grow with the chains?
3. With 1,000 servers and 20,000 clients, does P5 hold after a tenth of the machines fail at once, and after a power loss everywhere?

### One chain beside NATS

Three servers and the load had 8 cores each, at 8e288490. `iperf3` carried 2.3 to 3.1 Gbit/s between two of them. The systems alternated three times, for 4 s per case. Only chainstore used TLS. NATS had six streams and `sync_interval: always`.
"Without marks" is the same binary on a cluster that 2f5e6884 had initialized. **The host slowed every system in the third round**, from the middle of that case on.

| 512 connections | 8e288490 | Without marks | 2f5e6884 | NATS |
| --- | --- | --- | --- | --- |
| 4 KiB, thousand appends/s | 33.4, 23.4, 31.7 | 18.6, 20.0, 23.1 | 21.8, 23.8, 12.7 | 34.1, 37.9, 11.4 |
| Mixed, MB/s | 175, 163, 225 | 181, 200, 120 | 165, 204, 50 | 235, 238, 127 |
| One client, p50 in ms | 7.7, 8.2, 6.9 | 10.5, 12.7, 19.5 | 9.3, 8.8, 18.3 | 5.1, 6.7, 12.4 |

**A chain does not beat NATS here**: by the medians it has 0.93 and 0.75 times the throughput, and 1.15 times the latency. An append takes five one-way trips, and one of NATS four, since it needs only two copies.
NATS's clients also share 24 connections, which saves packets, and the tunnel's cost is per packet. The marks gave 1.6 times the small appends and 0.6 times the latency, and nothing for mixed sizes.

A first test of power losses was void, because its script gave three servers one profiling port.

### 20 chains

journal/time-breakdown.md has the main job and the peak. With 4 KiB in a closed loop of 450 connections per chain, 5, 10 and 20 chains took 122,600, 230,200 and 437,500 appends/s in one run each, which is 89% of linear.
In the peak of 4 KiB, 14,588 of 9 million appends took over 250 ms, where the target allows 9,000. About 4,400 of those were in the first 4 s, 2,300 in the last 2 s, 2,600 around the pauses, and 3,600 around the crash.
That run lost its stream's result. In the mixed one, a stream of 21 MB/s had a longest frame of 2.2 s, and its follower 2.9 s.

**A wrong guess about the mixed peak** was that probes fed the overload. On a quarter of that cluster, counters showed 6 to 7 probes per 100 appends. Two runs of the unchanged client had a p99 of 2,108 and 134 ms, as
the heads' steal time reached 47 and 22%. Variants with a probe delay of 50 or 100 ms, earlier moves, or no moves for congestion gave 361 to 537 ms. That noise allows no choice, so nothing changed.
In the worst run, 7% of the appends tried a second chain, and the clients opened 18,000 further connections. A comparison needs capped links on a quiet machine.

### 1,000 servers

At 6c7c02c9, 333 chains took 173,000 appends/s from 19,980 connections. At 22,200 appends/s, 11 scattered machines were cut off for 20 s, and then 11 adjacent ones, each time with a registry node. No append failed, and the longest took 5 s.
**A power loss everywhere broke P5**: see journal/fleet-restart.md. In that test with the fix, servers were also removed for a slow processor, on machines that nine servers and the host's steal time saturated. They returned by themselves.

### One machine

These ran on a 32-core virtual machine with 62 GiB, at 426a8aca.

**Capped links.** Each server had a network namespace, with `tbf` at 2 Gbit/s in each direction and data on tmpfs. In three alternating runs a chain with TLS took 219 to 223 MB/s of 4 KiB and 206 to 217 of mixed sizes. NATS took 240 to 243 of both.
The head's outgoing link carries every payload, its padding and the receipts, while NATS spreads its leaders.

**Unequal chains.** Five chains had links of 270 to 610 Mbit/s, and took 230 MB/s in a closed loop. 2,000 clients offered 87% of that. Every link then carried 72 to 82% of its rate, so the clients do balance. The p99 was 1.45 s,
1.14 s without moves for congestion, and 2.07 s with earlier moves, in one run each. Those moves may be worth deleting. A first attempt was void, because tmpfs filled.

**333 chains with 20,000 clients failed twice.** The servers took 17 GB and their files 11 GB. With five `bench` processes of 4,000 connections, the kernel killed some for lack of memory, and the others timed out in their first append.
A second attempt started the processes 12 s apart, and the machine stopped answering.

## Questions for the final code

The client's search for another chain was rewritten, and the head copies several batches at once. One machine cannot carry 1,000 servers with 20,000 clients, and has no real power loss.

1. Do the receipts and P5 still hold with 1,000 servers through power losses everywhere?
2. What do the main job and the peak cost on 20 chains now?

**1,000 servers at 25c85664.** The load machines had 4 cores. Each of three power losses hit all 111 server machines, whose processors were 77% busy in the median. No append failed, and all 2,664,000 were read back.

| From the first machine's loss to the last one's restart | From there to the last late receipt, at most | Longest append |
| --- | --- | --- |
| 5.7 s | 10.3 s | 15 s |
| 5.8 s | **17.2 s**, and at least 16.2 | 22 s |
| 16.4 s | 14.6 s | 30 s |

**The second restart broke P5.** One registry node started after the others had a quorum, and so had to replace itself. Its removal timed out once, and it voted again after 19 s. Meanwhile the chains formed in two waves, with a pause of 5 s between them.
The same happened [before](fleet-restart.md). Registry nodes on machines of their own were not tried.
The independent checker passed P1 to P3 and P5, but it recorded only 2,690 pinned appends and their reads, and no other kind of operation: the faults began while it still searched for a prefix on each chain, which then took its whole duration.

**20 chains at 25c85664** are in [time-breakdown.md](time-breakdown.md#at-25c85664).

**333 chains on one machine failed again**, at ce54bec6 with 32 cores and 125 GiB. Memory was not the limit: 12,000 or more clients took about 4 GiB. The processors were saturated throughout, and the host took a further 12 to 20%.
5,000 clients at 10,000 appends/s opened 70,000 sockets and gave no result in 130 s, as in [K20](bugs/K20.md). In two runs with 20,000, some first appends timed out before all clients had connected. They all asked one server for the map.
