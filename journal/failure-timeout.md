# The failure timeout

## Problem

Keyed appends and `put` cannot move to another chain, so they waited 5 s and more for a silent member. A pause of 2 s must still cause no epoch change.

## Design

- **3 s by default.** Silence counts from the last reply, which is up to 330 ms older than the fault. The last round trip is added, so a distant member keeps the same margin.
- **`admin set-failure-timeout`** stores 300 ms to 5 s in the map. The upper bound is what P5's budget has for detection. An older server would drop the field, so it needs format 4.
- **What scales:** the heartbeat interval, both ticks, how long a reply shows that a server answers, the gap that a server takes for its own pause, and the client's delay before it polls.
  A heartbeat's own timeout stays at 1 s, because its expiry resets connections. Disks and links keep their 5 s.
- **The budget** is 30 epochs within an hour, read from the times in the projections. So every server derives the same answer, also after a restart, and nothing is stored.
  Counting in each monitor was rejected: a restart would renew the budget, and the servers would disagree.

## Wrong at first

- With 300 ms, a client still waited 1.16 s. It counted the paused head as answering for 500 ms, asked it first, and added the second member a second later. That lifetime now scales too.
- When the timeout shrinks, the last replies are as old as the previous heartbeat interval, which exceeds 300 ms. They keep the default until the next reply.
- **Only heartbeats were evidence.** With 300 ms and nine servers on one saturated core, healthy heads were removed in 3 of 3 runs, because their replies waited behind clients.
  A commit needs every member, so silence now counts from the last commit too, up to 5 s. The same three runs then removed only the faulty server.

## Results

These are single runs with TLS on a shared machine, with all servers on one core.

**How low.** A head paused for 2 s in every 4 s, under 1,800 clients and 11,000 appends/s, which saturated the core. That was before commits counted as evidence.
With 2.3 and 2.6 s it was removed, and with 3 s it stayed. After a pause, a heartbeat needs a new connection, whose handshake waits behind the backlog.

| | 3 s | 300 ms |
| --- | --- | --- |
| No receipt after a silent failure, 1,000 appends/s | 2.9 s | 0.3 to 0.5 s |
| Slowest keyed append after a silent failure, 3 chains at about 60% | 3.0 to 3.1 s | 0.95 to 1.9 s, with the core overloaded by other work |
| Removal of a member that runs a tenth of the time | 4.0 to 4.2 s | 0.7 to 0.8 s |
| CPU of an idle server, cores | 0.007 | 0.023 |
| Epochs per pause of 2 s | 0 | 3 |

**Ten years**, by calculation. One pause a minute among 60 servers is 263,000 per chain. With 3 s they cost no epoch. With 300 ms they cost 789,000 epochs per chain, or 9 an hour, which is within the budget.
That is 3,100 bundles of 25 KB on each server, 15.8 million entries in the registry, and three new files per active prefix and pause. A flapping server can spend at most 2.6 million per chain at the short timeout.
[many-epochs.md](many-epochs.md) measured far fewer, so 300 ms suits only sites whose servers rarely pause. That decided the default.
