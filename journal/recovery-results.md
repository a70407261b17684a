# The recovery targets, and what limits them

The product code is that of 25c85664. Runs used 4 to 12 cores of a 32-core VM whose load average was 45 to 150, so the capacity of one core varied by a third between runs. The rows marked "quiet"
ran on an idle 32-core VM, before the head copied batches concurrently. All benchmarks use TLS. No receipt was lost or wrong. Misses are bold.

| Benchmark | Result | Target |
| --- | --- | --- |
| Kill of a head, 3 chains on one core at 70%, 900 clients: the longest request of any kind | 1.1, 0.7, 0.8 s | 3 s |
| Pause of all at 90%, 1,800 clients: goodput outside the pause; the longest append | **57 to 72%; 11.7, 13.1, 12.3, 13.6, 8.6 s** | 95%; 5 s |
| Kill of a head: gap with 450; 4,500 clients | 142, 161, 130; 353, 320, 372 ms. The last of 4,500 waits 4.7 to 5.9 s | 200; 1,000 ms |
| Plain appends, 3 chains on 3 cores, 9,000/s: a killed, cut-off, slow head | 0.07, 0.27, 0.40 s | 1 s |
| The same on 2 cores, 12,900/s: a paused, killed, silent, cut-off, slow head | **1.4, 1.8, 2.0, 7.3, 6.0 s** | 1 s |
| Keyed appends and `put`: a silent head; a cut-off one | 3.0 s; **4.9 s** on 3 cores, **5.5 s** on 2 | 3.5 s |
| The same: a slow head | 0.5 s on 3 cores, **7.8 s** on 2 | 5 s |
| Appends on one chain, with a timeout of 300 ms (scenarios without TLS): silent; slow middle or tail; slow head | 0.4 to 0.5 s; 0.3 to 0.5 s; **1.6 s** | 1 s |
| Quiet: 19,000 connections from 4 processes, as a share of the rate with 512 | 95, **89.9, 89.9%**. The head took 1.1 GiB | 90% |
| Quiet: three times that rate offered | 105, 101, 103%. Of the best pipelined rate, **69%** | 90% |
| Quiet: a token's p99 beside one that floods at 215,000/s | **7.0 times**: 26 ms against 3.7 | 2 |

Rows of a single fault ran once. Only the run on 2 cores was at 60% of a measured capacity. The rate on 3 cores is that of [the earlier runs](slow-members.md#returning-to-a-slow-chain), and probably 30% of their capacity.

## The misses

- **The pause.** In four of five runs the backlog grew, and the script canceled 16 to 36% of the appends 5 s after the last arrival. The servers of ce54bec6 did alike in turn: 19.6 s with 66% canceled, and 6.3 s. A quiet machine
  [had given](recovery-storm.md#later-figures) 6.6 to 7.9 s. The core is saturated, so a tenth of spare capacity is less than its variation. The first second after the pause goes to reading the sockets. [The attempts](recovery-storm.md) changed the order and removed handshakes.
- **Plain and keyed appends on 2 cores.** An open loop at 60% of the closed loop's rate [keeps the cores busy](slow-members.md#returning-to-a-slow-chain). Appends were late up to 6 s after a pause had ended, so probably no chain was faster. It was not profiled.
- **A cut-off head** costs keyed appends 1.8 s more than a stopped one. That was not traced, and nothing was tried.
- **A slow head with 300 ms** was removed after 1.8 s. Its [test](slow-members.md#which-member-is-slow) needs two late timers and the peers' results.
- **19,000 connections** cost the servers 110 µs per append instead of 87. See [many-connections.md](many-connections.md).
- **Three times the rate.** The earlier 43 to 48% were [the load generator's](client-overload.md#the-shared-context-came-back). The rest of the distance to the pipelined rate was not profiled at 32 cores.
  On 6 cores, the periodic wake-ups of 100,000 waiting calls took about 40% of the client's CPU.
- **The quiet token.** The flood keeps 32 MiB in flight, which the head's window of batches can hold, and the fair queue precedes that window. On 6 shared cores, windows of 400, 10 and 3 ms of commits gave
  133 and 97, 109 and 107, and 49 and 69 ms, against 4 to 9 ms alone. So the window is only half of it; the rest is probably the wait for a processor. It was not kept.

## The scenarios

The first pass ran six cases at once on 9 cores, which four surges with 100,000 waiting calls saturated. Its misses were repeated, two at once on 4 cores. Both are listed.

| Case | First pass | Second |
| --- | --- | --- |
| `pause-all`, links and disks | All 4 passed; the slowest 4.4 to 10.3 s | |
| `pause-all cpu-2s` | On a disk: **P5 broken**, 29.6 s | **P5 broken**, 6.6 s; the backlog did not drain |
| `pause-all cpu-4s` | On a disk: **P5 broken**, 70 s | |
| `surge`, links and disks | **9 of 18 missed**; goodput from 0.62; **2,257 appends failed** in the two `300-no-deadline` cases | **2 of those 9 missed**; none failed |
| `surge links-300-full`, copies | **1.9%** | **2.0%**, and also 2.0% earlier that day. It was under 0.03% at 7f9dd9e, and was not traced |
| `surge disks-300-no-deadline`, goodput | **0.67** | **0.92** |
| `neighbors stalled-readers`, p99 ratio | **3.1** | **2.2** |
| `neighbors stalled-writers` | **2.1** | 1.3 |
| `neighbors bulk-writers`; over HTTP: p99 | **1.4; 2.5 s** | **1.2; 0.7 s** |
| The other 8 of `neighbors` | Passed, up to 1.8 | |

Beside bulk writers, a small append waits for a whole batch of 8 MiB, which takes 420 ms at 20 MB/s. The target is about 55 ms, so it needs [a blob that spans batches](admission.md#limits). 2f5e6884 took 2.6 s in one run.
`cpu-2s` passed once in 10 earlier runs of that day; see [K11](bugs/K11.md).

The other scenarios ran once, two or three at once on 4 cores. These missed: `slow-member head-several-chains` (**6 epochs**), `head-short-timeout` (above), `duplicates no-faults` (**0.135%**), `slow-link` at 25 and 100 Mbit/s
(**0.88 and 0.79** for one append), `overload reconnect` (**34 s** for 9,000 clients), `pause-flapping every-5s` (**1.6 s**) and `storm kill-head` (**1.2 s**). Alone on 8 cores, the last two passed with 24 and 360 ms.
`slow-member head` passed, but its removal took 13.6 s.

Not run: `repair`, `random-faults`, `pause-flapping every-minute`, `duplicates backlog` and five cases of `slow-link`. Of the nine `surge` cases under a CPU quota, `cpu-300` was stopped after 130 s without a verdict: on 4 cores its offer of 20 s had taken 68 s. The others did not run.

## On an idle machine

Each case ran once on 8 cores of an idle 32-core VM, four at a time, with its data on tmpfs. The manual has the cases that passed. So `overload reconnect`, `slow-member`, `pause-flapping`, `storm`, `stalled-readers` and
`surge disks-300-no-deadline` (0.98) had missed for lack of processors. `repair interrupted` and 50 s of `random-faults` with TLS passed too. These missed:

| Case | 2f5e6884 | 25c85664 |
| --- | --- | --- |
| `pause-all cpu-2s`: violations of P5 | 307 | **26,120**, and the backlog grew |
| `surge links-300-full`: copies; normal latency after | 0.037%; in time | **2.0%; 5.75 s** ([copies-1](bugs/copies-1.md)) |
| `surge cpu-150`: goodput | Not run | 0.555 |
| `duplicates no-faults` | 0.013% | 0.021% |
| `duplicates backlog` | See [backlog-1](bugs/backlog-1.md) | **121,707 appends failed** |
| `neighbors bulk-writers`: p99 | 2.4 s | 1.6 s |
| `slow-link 25mbit-100ms`; `100mbit`: one append, of curl's rate | 0.85; 0.87 | 0.88; 0.86 |
| `repair steady`: the live p99; the share of the spare bandwidth | Not run | 4.3 times; 0.14 |
