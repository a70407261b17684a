# fence-4: An idle log disk that hangs delays the adoption of an epoch

Found by a model acting as a tester. One of the head's four log disks was frozen, and then the tail was paused. An append took 15.3 to 15.5 s,
against 5.0 s without the frozen disk. With two frozen disks and a killed tail it took 21 s. 785233b is affected too.

**Cause.** `Adopt` seals the old epoch and then stores the projection. `addCopies` waits for three disks, until one is declared hung after 10 s,
and then tries the next. Nobody removes the server meanwhile, because its test writes succeed on other disks.

**Fix.** Once one copy of a projection or map is durable, each group of further copies gets 1 s. A disk whose write is still running gets no other, which could
overtake it, and `DiscardProjections` refuses meanwhile. In one run each, the append then took 4.0 s (3 s of them the failure timeout), and 2.0 s with two frozen disks and a killed tail.

**Rejected.** Counting an adoption as disk latency would remove the server after 5 s. With the tail dead too, the chain would be read-only until the disk counts as hung.

**Test.** `TestProjectionsAndMapsDoNotWaitUntilAnIdleDiskCountsAsHung`.

**Limits.** If the first three disks all hang, or the lookup of a file name does, the wait is still 10 s. With at most three log disks, a file may lack a copy until the next start.
