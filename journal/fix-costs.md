# What the correctness fixes cost on the append path

Each file in [bugs/](bugs/) has the cost of its own fix. This is their sum for appends, at fe73271 against 785233b.

One `dev` chain on one disk of an otherwise idle machine with 32 AMD EPYC cores. `chainstore bench --duration 4s`, three times each, alternately.
No append failed or read back wrong.

| Load | 785233b, appends/s | fe73271, appends/s |
| --- | --- | --- |
| 4 KiB, 512 connections | 88,290; 89,524; 82,547 | 91,314; 87,607; 58,312 |
| Mixed, 256 connections | 29,868; 29,752; 26,139 | 44,521; 29,764; 26,845 |
| 4 KiB, one client | 1,075; 1,019; 863 | 1,030; 913; 733 |

In the third pair the machine's processors waited for their host: 2.4 s for 785233b, and 13.6 s for fe73271. The runs are too short and too noisy to show a
difference under load. One client was 4 to 15% slower in each pair, which needs longer runs. `put`, `sync`, `compare` and start-up were not timed.

## The commit record alone

These are medians and ranges of 3 alternating runs of `benchmarks/suite.sh`, on one otherwise idle VM with 32 cores. On busier hosts the rates of both were about a fifth lower.

| Case | `785233b` | `f739b3b` | Ratio |
| --- | --- | --- | --- |
| 4 KiB, appends/s | 80,700 (76,300 to 82,600) | 56,200 (54,800 to 56,500) | 0.70 |
| Mixed, MB/s | 681 (625 to 691) | 526 (468 to 526) | 0.77 |
| One client, p50 in ms | 0.98 (0.95 to 1.04) | 2.19 (1.96 to 2.23) | 2.2 |
| CPU per append of 4 KiB, µs | 67 (65 to 68) | 77 (75 to 78) | 1.1 |

## The structural fixes

Waivers, stamps, versions, resource limits, the client's waiting and the split of the replica, together, against 2f5e6884. `benchmarks/main-figures.sh` ran alternately
on a quiet 32-core VM. The later fixes of retained names and of the mirror's wait are not included. Only the last row differs by more than the runs do.

| Case | 2f5e6884 | After |
| --- | --- | --- |
| 4 KiB, tmpfs, appends/s | 89,046; 83,655; 89,290 | 89,738; 93,305; 79,817 |
| 4 KiB, disk | 60,523; 60,676; 61,057 | 57,410; 63,244; 60,019 |
| One client, disk, p50 in ms | 1.50; 1.44; 1.50 | 1.64; 1.35; 1.59 |
| Mixed, TLS, archive disks, MB/s | 539; 580; 579 | 554; 590; 587 |
| 8 MiB, the same | 783; 854; 827 | 721; 890; 832 |
| Reads of 4 KiB, the same, per s | 108,040; 118,309; 122,167 | 108,052; 124,049; 127,027 |
| Mixed, TLS, 9,000 connections, appends/s | 7,081; 7,311; 7,681 | 53,749; 57,408; 58,357 |

## The fixes after v0.6

`benchmarks/main-figures.sh` on an idle VM with 32 cores and tmpfs, 0e7f4830 and af173315 alternately, after one untimed run of each. The rates rose with each run of `9000-tls`, whichever commit it was, so the second of a pair has an advantage.

| Case, appends/s | 0e7f4830 | af173315 |
| --- | --- | --- |
| `4k-tls` | 136,244; 143,702; 142,649 | 142,228; 145,185; 142,115 |
| `9000-tls` | 63,762; 80,968; 88,873 | 72,846; 84,853; 92,379 |

Neither shows a cost or a gain. Streams, reads of ranges, hard disks, `put` and the mirror were not timed in this way. Each bug's file has its own costs.
