# The failure timeout

## Problem

Keyed appends and `put` cannot move to another chain, so they waited 5 s and more for a silent member. The brief's pause of 2 s must still cause no epoch change.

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
