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
