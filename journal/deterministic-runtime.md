# Blocking code that also runs in a deterministic simulation

## Problem

The real server, storage and client had to run under a seeded scheduler, and also use many cores in production.

## Options

1. **One event loop with callbacks.** Deterministic by construction. But a proposal is six dependent
   network steps, and a read can fall back through three servers; as callbacks those are hard to check
   against the rules. Receipts and reads would also share one core.
2. **`testing/synctest` with one processor.** It gives virtual time, but the runtime still randomizes
   `select` and its run queues, so a seed does not repeat.
3. **Goroutine-style code over a tiny runtime interface.** Chosen. `Go`, `Now`, `Uint64` and one blocking
   primitive, `Signal`. Conditions, locks and budgets are built on it. The simulation runs each task as a
   coroutine. The decisions that matter most (`seal`, `membership`) are pure functions besides.

Options 1 and 2 were rejected by reasoning and not built.

## What it costs

The simulation switches tasks only where they block, so it cannot find a race between two statements.
One such bug got through it: a heartbeat read the clock, another thread then started a disk write, and a
start time in the future was measured as the process's uptime. Healthy heads were evicted about every 4 s
under load. It was seen on the status page of a real cluster. Real processes and the race detector remain necessary.

Pebble has its own goroutines, so the catalog sits behind an interface and the simulation uses another one.
