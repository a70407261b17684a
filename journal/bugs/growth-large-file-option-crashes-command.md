# A data file given to an option crashed the command

- **Found by:** a model acting as a tester.
- **How it showed:** 8 GiB as `--token-file` or `--config` ended with "out of memory".
- **Cause:** The file was read whole.
- **Fix:** Every such file is refused above 256 MiB, or a quarter of the cgroup's limit.
- **Test:** `TestReadRefusesADataFile`.
- **Cost:** None.
