# zarr.open stored a permanent zarr.json

- **Found by:** a model acting as a tester.
- **How it showed:** Without `mode="r"`, opening an absent store created an empty group, and `sync` then refused the real one.
- **Cause:** `_pipe_file` sent a PUT, although the other writes failed.
- **Fix:** [Every write is refused](bridge-fsspec-pipe-stores-truncated-object.md).
- **Test:** `test_zarr_creates_nothing`.
- **Cost:** None.
