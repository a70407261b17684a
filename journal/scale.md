# Runs on separate machines

Every attempt, in order. Method, hardware and current figures are in docs/scale.md. Nothing was repeated to measure variance.

## Faults (3ef0078)

Passed at the first attempt: 839,354 operations, 6 recoveries checked against P5, 0 violations. It predates the registry
backoff and the congestion rule below. The histories' fault records were written by hand from the injection times.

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

Not measured: the detector's effect on one machine whose latency exceeds 150 ms everywhere. All runs together used 289 core-hours.

## Deployment

`init`, copying `hosts/HOST/`, `--format-only` and `admin init-registry` worked as documented, and `init` takes about 1 s for 1,000
servers. Awkward:

- Servers learn the first map at different times, so up to half of the chains start with 2 members and need a second epoch.
- `declare-lost server` advises `admin replace` although a spare takes over by itself.
- The runbook says that a replacement machine gets a new host name. The old name with `--format-only` also works.
- A client gives up after 2 s if every endpoint refuses connections, so a load that starts with the servers fails.
- `status` shows a full chain as `read-only`, like one with a single member.
