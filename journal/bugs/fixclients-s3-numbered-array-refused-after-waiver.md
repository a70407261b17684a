# A numbered array could not be created after a waiver

- **Found by:** a model acting as a tester.
- **How it showed:** `zarr.open_array("s3://lab1/new.zarr/0", mode="w")` raised `Conflict`.
- **Cause:** Every absent number below `.zarr/`, or below a group, counted as a chunk.
- **Fix:** [The HEAD of a plain number is refused only below an array](../s3-lost-chunks.md).
- **Test:** `check_new_arrays` of `TestToolsAfterAWaiver`.
- **Cost:** An open array of format 2 with such keys reads zeros if all of its metadata is lost, now also below `.zarr/`.
