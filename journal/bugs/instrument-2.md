# instrument-2: `get` replaced a file that had been filled meanwhile

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** A file that was empty at the start was destroyed without `--overwrite`.
- **Cause:** The decision to replace it was made before the download.
- **Fix:** `replaceEmptyFile` decides just before the rename, under a lock on the file: it must be the same file, empty and without a writer. A replaced file also keeps its narrower permissions.
- **Test:** `TestLocalFiles/filled_empty_file`.
- **Cost:** `get` into an empty file that a program holds open for writing now needs `--overwrite`.
- **Failed attempts:** None.
