# space-1: free space was 256 times too high on FUSE and virtiofs

- **Found by:** a model acting as a tester, on 2f5e6884.
- **How it showed:** A server reported 25,600 MiB free where `df` showed 100 MiB.
- **Cause:** `MeasureSpace` multiplied the block counts of `statfs` by `f_bsize`, the preferred size of a transfer. Their unit is `f_frsize`. The two are equal on ext4, XFS and tmpfs.
- **Fix:** It uses `f_frsize`, as do the three other callers of `statfs` that count bytes. Linux sets it to `f_bsize` if a filesystem leaves it at 0.
- **Test:** `TestSpaceIsCountedInFragments`.
