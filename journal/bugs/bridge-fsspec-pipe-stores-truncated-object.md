# pipe_file stored a truncated object

- **Found by:** a model acting as a tester.
- **How it showed:** A NumPy buffer of 524,288 bytes bound its name to 512 bytes.
- **Cause:** The inherited method sends `len(value)` as the length. The manual never offered writes.
- **Fix:** Every write raises `NotImplementedError`, also through caches and mappers.
- **Test:** `test_every_write_is_refused`.
- **Cost:** Programs that used `pipe_file` need `chainstore put`, HTTP or S3. `mkdir` no longer succeeds without an effect.
