# patch-3: a pack without an index and its summary was never replaced

- **Found by:** a model acting as a tester.
- **How it showed:** One server stayed `repairing` after a declaration, although its peers had the records in segments.
- **Cause:** The keys of the pack's catalog rows were read from its damaged summary.
- **Fix:** The fix of the remainder of [storage-14](storage-14.md) derives them from the copied batches. The tester's script exits with 0 on it.
- **Test:** That of storage-14.
- **Cost:** None.
- **Failed attempts:** None.
