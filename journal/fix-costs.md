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
