# fence-4: An idle log disk that hangs delays the adoption of an epoch (open)

Found by a model acting as a tester. One of the head's four log disks was frozen, and then the tail was paused. An append took 15.3 to 15.5 s,
against 5.0 s without the frozen disk. With two frozen disks and a killed tail it took 21 s. 785233b is affected too.

**Cause.** `Adopt` seals the old epoch and then stores the projection. `addCopies` waits for three disks, until one is declared hung after 10 s,
and then tries the next. Nobody removes the server meanwhile, because its test writes succeed on other disks.

**Status.** No fix was attempted. The tester proposed to return shortly after one copy is durable, or to count the duration of an adoption as disk latency.
`readCopies` and `PutClusterMap` may have the same delay.

**Script.** `fence_hung_log_disk_delays_adoption.py`. It passes if a background write reveals the hang first.
