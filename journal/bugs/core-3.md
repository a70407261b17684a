# core-3: filesystem damage on one archive disk kept the server from starting

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With `EUCLEAN` on both identity files, the server exited.
- **Cause:** Only `EIO` counted as unreadable.
- **Fix:** So do the other errors of a failing device or a damaged filesystem (`isDeviceError`).
- **Test:** `TestStoreStartsBesideADamagedFilesystem`.
- **Cost:** None.
- **Failed attempts:** None.
