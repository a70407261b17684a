# Failure detection and choosing the next epoch

## Problem

A 2 s pause must change nothing, a killed process must be gone in 0.5 s, and no pattern of broken links may
make servers evict each other forever.

## Decisions

- **Only replies are evidence.** An answered heartbeat proves both directions of a link. Each heartbeat lists whom
  the sender reaches, and the proposer takes the largest group that is fully linked. With at most 6 servers it tries every subset.
- **A broken replication stream triggers a heartbeat at once**, and a refused connection means that the process is gone.
  That keeps fail-over fast at only 3 heartbeats a second.
- **Required and optional changes.** A generic trigger, "the best group differs from the members", was the first idea.
  It would remove a member right after a 2 s pause, while peers' lists are stale. Optional changes (admission, promotion,
  drain, a final seal) therefore wait until every member is healthy.
- **Deferring to others.** If a server left the change to any better group without itself, three restarted servers could each
  wait for the other two. It defers only to current members, or when it is itself slow or drained.
- **A lone survivor is not sealed** by proposals. It confirms through the registry and commits nothing, so sealing adds no safety,
  and failed admissions would interrupt its reads and pile up epochs.
- **Backoff from the history.** Optional changes wait longer the more epochs the last minute had. That bounds every loop,
  whatever its cause, without per-cause state.

## Wrong at first

- Ticking every 100 ms, with 4 heartbeats a second, cost an idle server 12 to 18 ms of CPU per second. A settled chain now ticks every 500 ms.
- A replaced server was dropped from the map while still a member. If the others then restarted, the seal waited for it forever (7 of 8,000
  simulation seeds). The first fix counted every departed server as heard. That is unsound if a 2-member epoch with it races with the map
  change, so it now counts only in epochs of 3 or more members. That race then occurred once in 100,000 seeds, and left a seal that no
  command could end. The head now puts such a server back into the map, where it can report or be declared lost.
