# interface-6: free space rose as servers died

- **Found by** a model acting as a user. On one filesystem, the status page went from 25 GB to "at least 67 GB". Its total also counted chains that take no data.
- **Cause.** A filesystem's space was divided among the servers that answered.
- **Fix.** A silent server keeps a share of each filesystem of its host, and of each one that several hosts report, as containers do. Such a figure is shown as "at least".
  The total omits chains that are read-only or have weight 0, and counts an unavailable one as unknown. A chain with weight 0 has no share.
- **Tests.** `TestFreeSpaceNeverRisesWhenServersAreSilent` tries all 64 sets of silent servers in five layouts. Also `TestChainWithWeightZeroHasNoShareOfAFilesystem` and
  `TestTotalFreeSpaceCountsOnlyChainsThatTakeData`.
- **Cost.** While a server is silent, the other servers of its host show at most half of their space, even if each has its own disks.
- **Rejected.** Storing each server's filesystems in the cluster map: their IDs change at every boot.
