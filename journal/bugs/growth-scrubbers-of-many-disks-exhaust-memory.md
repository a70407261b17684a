# growth-2: the scrubbers of 80 disks exhausted an idle server's memory

- **Found by:** a model acting as a tester.
- **How it showed:** A server with 256 MiB and 80 archive disks was killed 10 s after its start.
- **Cause:** Each disk's scrubber read up to 8 MiB at the same time. The checks of changed files and the summaries in recovery had no common bound either.
- **Fix:** Those scans share an eighth of the memory limit. See [the decision](../index-memory.md#scans). The script then had no kill in 8 starts, and a peak of 180 MiB.
- **Test:** `TestConcurrentScansOfDisksFollowTheMemoryLimit` and `TestScansOfHungDisksStopNoOtherScan`.
- **Cost:** With less than 128 MiB per disk, a pass, a rebuild of the catalog and the check of restored disks use fewer disks at once.
