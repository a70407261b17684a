# K20: With saturated processors, an append can take over 15 s (open)

Found by `TestScenarioAtALimit` with the race detector, beside other packages' tests: an append took 16.5 s. Only its case `pause-all/links-2s`
fails for that figure. With the detector on 4 or 8 cores, that case passed in 5 of 5 runs of the test. It fails with less processor time.
These runs of the case alone shared their machine with other work. No append failed, and no epoch changed.

| Build | Cores | Busy loops on them | Measured capacity, appends/s | Slowest append, s |
| --- | --- | --- | --- | --- |
| Race detector | 2 | 0 | 820 to 886 | 2.9 to 4.0 in 4 runs |
| Race detector | 1 | 0 | 327 to 677 | 2.7 to 11.1 in 10 runs |
| Race detector | 2 | 16 | 410 to 525 | 4.9, 7.4, 12.1, **34.0** |
| Race detector | 1 | 8 | 126 to 190 | 5.4, 12.7, 13.3, **29.4** |
| Normal | 1 | 8 | 734, 772 | 3.6, 5.7 |

`load_pause_with_saturated_processor.py` runs the fourth row, so most of its runs do not show the bug.

**Likely cause.** The links allow about 890 appends/s, so the processors set the capacity in the failed runs. The scenario offers 90% of one
measurement, which varies by far more than the remaining 10%. That is the situation of [K11](K11.md). No profile was taken, and no fix was tried.

**The race run still omits the test.** Its `neighbors` cases failed in 3 of the 5 runs: once with 1,138 MiB against a limit of 1,024,
and twice, on 4 shared cores, because no server answered before a timeout.

**The fix of [the recovery storm](../recovery-storm.md) does not close it.** With it, the script's slowest appends took 58.7, 13.3 and 12.8 s. In the first run, during which
other scenarios shared the core, 2,404 appends failed. 2f5e6884 then took 8.8 and 26.4 s. In all five runs the backlog grew to the end, so the offered load exceeded the capacity.

[The order of a backlog](../backlog-order.md) does not close it either: 11.2 and 40.3 s. In both runs the backlog tripled after the pause, without an epoch change.

## A restart under 3,000 clients

A tester, a model, saw appends take 29 to 37 s after the restart of a chain on saturated cores. It was repeated with 2 chains, TLS, 3,000 clients and 300 appends/s. All servers were killed for 9 s, and started on
one core beside 6 busy loops, which left each 0.085 core. The clients had 5 other cores. Each row is one run, with the prototype's switches, which were not kept.

| Client | New connections | p99, s | Failed after 30 s, of 9,000 |
| --- | --- | --- | --- |
| As built | 25,100 | 29.1 | 218 |
| No refresh of the map after a failure | 23,800 | 28.6 | 252 |
| A handshake may wait 30 s instead of 5 | 17,300 | 25.5 | 94 |
| Both, and a poller adds no server while a handshake is pending | 14,300 | 25.6 | 62 |

**The cause is the handshakes.** In the profile of a server they took 47%, and the hello with its token 16%. A client connects to about five of the six servers, since it polls every member and probes the other head.
Each head used 2.5 to 3.1 s of CPU, about 1 ms for each of the 3,000 clients, and that is 30 to 37 s at its share of the core.

The guess was that clients time out just before their turn in the queue. That adds a third to the connections, but little to the wait. The longer timeout was rejected: behind a proxy that has lost a connection, it would break P5 by itself.
A client cannot tell a queued handshake from a paused server. A notice before the ServerHello would let it stay with one head, which at best halves the wait here. It was not built.
