# public-1: One server's blocked stderr stopped its chain

Found by a model acting as a tester, from public reports about etcd. With the head's log collector paused, a restarted server never
rejoined, and after a second restart no epoch followed.

**Cause.** The logger wrote synchronously, also under the locks of an epoch change. A closed stderr ended the process with SIGPIPE.

**Fix.** A node's log passes through `internal/base/logqueue`. A caller waits up to 100 ms for its line, and not at all once the output is
known to be blocked. Lines beyond 1 MiB are dropped and counted. The audit log bypasses that queue, since it has one per class. Nodes ignore
SIGPIPE, and wait at most 1 s for the log when they exit.

**Test.** `TestNodeOutlivesABlockedOrClosedStderr` and `TestBlockedOutputDelaysOneLineAndLossesAreCounted`.

**Cost.** A copy and a task switch per line. Log lines can be lost while the output is blocked.
