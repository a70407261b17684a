# runbook-16: `--format-only` failed while another lost disk awaited its replacement

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** It exited with "permission denied" for the other disk's bare mount point, and formatted nothing.
- **Cause:** Any directory that could not be created was fatal.
- **Fix:** One whose disk was declared lost is skipped with a warning, if the command formats another.
- **Test:** `TestFormatSkipsOnlyTheBareMountPointOfALostDisk`.
- **Cost:** None.
- **Failed attempts:** None.
