# audit-7: a read-only log disk made a healthy archive disk `failed`

- **Found by:** a model acting as a tester.
- **How it showed:** `status` showed the archive disk as failed, and offered to declare it lost.
- **Cause:** `installReceivedPack` marked the pack's disk as unread for an error of the catalog, and reading it again needs the catalog.
- **Fix:** Errors of the catalog are counted separately. The disk stays unread, so its server proves no loss, but it is not listed as failed while a log disk is.
  If no log disk is listed as failed, it still is until a catalog exists, because only a failed or missing disk makes `declare-lost range` refuse.
- **Test:** `TestReadOnlyLogDisksFailNoArchiveDisk`, `TestR17UncatalogedPackKeepsOneDiskFailed`.
- **Cost:** None.
- **Rejected design:** Not marking the disk. `HasUninstalledPack` guards only lookups, and neither salvage nor `declare-lost range`.
