# backlog-1: a backlog of 20,000 clients collapses on 8 shared cores (open)

- **Found by:** `chainstore scenario duplicates backlog` at 25c85664. The clients and the servers share one machine, and 180,000 appends are sent at once. It is a regression.

| Cores, on an idle machine | 2f5e6884: failed; slowest; copies | 25c85664 |
| --- | --- | --- |
| 16 | 0; 3.1 s; 0.7% | 0; 4.0 s; 1.7% |
| 8 | 0; 8.4 and 8.7 s; 1.2 and 1.3% | **115,430, 121,707 and 128,297; 88 to 117 s; 11 to 21%** |

- **Since when:** ce54bec6 gave no verdict within 150 s on 8 cores. It was not bisected.
- **Cause:** Not established. In one profile, 31% of those cores went to the kernel's search for a free local port (`__inet_hash_connect`), so the clients open very many connections.
  They now [keep each for 30 s](../recovery-storm.md), and all share one address here. 20,000 clients on [40 machines](../scale.md#20-chains) were not offered such a backlog.
- **Why it stays:** A fix changes the client's retries, which would have needed every final check again.
