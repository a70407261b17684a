# K7: fsspec's `find`, `glob` and recursive `get` skip a directory after a connection error

- **Found** earlier by a model, and listed in docs/tools.md.
- **Cause.** fsspec's `_walk` takes every `OSError` for an empty directory, and aiohttp's connection errors are `OSError`s. The documented remedy,
  `on_error="raise"`, covered only the top directory, since `_walk` does not pass it on.
- **Fix.** A listing or a lookup raises an `OSError` only for proven absence. Any other becomes `aiohttp.ClientConnectionError`.
- **Test.** test/tools/testdata/check_fsspec.py refuses the connection for one subdirectory. There is no script.
- **Cost.** A program that caught `OSError` around `ls` or `info` must catch `aiohttp.ClientError`, as it already had to for a 503.
