# public-5: a clock error changed the times of earlier blobs

- **Found by** a model acting as a tester. After one append with a clock 30 minutes behind, `cat --since --until` omitted five earlier blobs.
- **Cause.** The merger lowered a record's time to that of its writer's next record, as a sort key. `Cat` filtered by that key and reported it.
- **Fix.** The key is a separate field, `SortUnixNanos`. `Blob.Time` and the filter use the stored time.
- **Test.** `TestCatKeepsTimesAfterAClockError`.
- **Cost.** 8 more bytes per record in memory and in temporary files. Times in a stream can go backward.

Left as documented: different writers are ordered by clocks, and a plain append that was stored twice has the time of its earliest visible copy.
Rejected: a head that never stamps a lower time. One step into the future would then spoil every later time of its epoch.

The script's case `window` passes. Its case `usage` is public-6.
