# The split of the replica

## Problem

`replication.Replica` had 37 fields under one mutex. The commit rules, the head's batching and the sockets were mixed in its methods,
so a rule could be tested only with a whole simulated cluster. The persist mark and lanes each change one of those parts.

## Result

| Package | Job | Lock |
| --- | --- | --- |
| `commit` | Offsets in, actions out. No I/O or clock | None |
| `batcher` | The head's queues, pacing, files and receipts | Its own |
| `link` | Streams, relayed pieces and stripes | One for a receiver's stripes |
| `replication` | Holds the window, runs the tasks, executes the actions | Its own, taken first |

`commit` has scripts, and a model of 2 to 4 members with broken streams.

## Options

- **Callbacks instead of actions.** Shorter, but a script would need fakes, and the order of sends would be implicit.
- **One shared mutex.** It would have kept `Submit` behind the sockets' sends. The batcher now keeps its own list of uncommitted batches, which it needed for its figures anyway.
- **A lock for the sender.** Accepting a batch and forwarding it must be one step, so the replica's lock guards it.

## Check that behavior is unchanged

The simulation's trace hash covers which task ran when. Seeds 0 to 119 had equal hashes before and after, once three intended differences were masked:

- The batcher has its own condition, so fewer tasks wake in vain.
- A watermark for a predecessor that is not connected counts as sent, because a new stream starts with the current one.
- `MeasureLoad` on another member than the head reads the clock only if a batch is pending.

The first attempt differed in all 120 seeds. Each read of the simulated clock advances it by 1 ns, and the batcher read it again for each batch and commit. It now gets the time as a parameter.

## Speed

The commits before and after, alternately on a quiet 32-core machine, on tmpfs, 3 runs each. The split neither gains nor costs.

| Case | Before | After |
| --- | --- | --- |
| 4 KiB, 512 connections, appends/s | 84,600; 77,900; 88,700 | 85,000; 84,000; 90,300 |
| Mixed, TLS, archive disks, MB/s (rising as the new VM's pages were first used) | 417; 498; 526 | 467; 513; 543 |
| One client's p50, ms | 0.91; 0.77; 0.99 | 0.91; 0.95; 0.83 |
