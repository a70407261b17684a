# blob-readers-1: slow readers of /v1/blobs took the memory of uploads

- **Found by:** a model, as the case that the fix of [audit2-4](audit2-4.md) had left.
- **How it showed:** With 18 readers that took no bytes, another client's large upload got 429.
- **Cause:** Each took 16 MiB from the pool of large transfers without a ceiling.
- **Fix:** They count as downloads, which together leave a quarter of that pool.
- **Rejected:** The followers' ceiling. It does not wait, and would refuse every such read while ordinary downloads use half of the pool.
- **Test:** `TestStalledBlobReadersLeaveMemoryForUploads`, `TestFixedDownloadsLeaveMemoryForUploads`.
- **Cost:** A server admits 11 such readers instead of 18. Beside 11, it admits 90 other large downloads.
