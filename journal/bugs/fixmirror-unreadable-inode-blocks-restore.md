# One unreadable inode blocked a restore

- **Found by:** a model, acting as a tester.
- **How it showed:** `stat` of one chunk returned EIO, or its reads EUCLEAN. `mirror restore --site --accept-data-loss` failed.
- **Cause:** A failed `stat` failed the listing, and only EIO and EBADMSG counted as the failure of one object.
- **Fix:** Such a file is listed with an unknown size, and a pack of unknown size is unreadable, not damaged. EUCLEAN and EACCES concern one object too.
- **Test:** `TestReadErrorProvesNoDamage`, `TestPackOfUnknownSizeIsUnreadable`. The failed `stat` itself was checked only by the tester's script, with strace.
- **Cost:** None.
