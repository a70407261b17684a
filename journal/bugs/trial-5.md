# trial-5: the fsspec module's `get` of a list dropped objects

- **Found by:** a model acting as a tester, just after names became literal.
- **How it showed:** `get(glob("lab/run-*/*.bam"), "output/")`, as the manual advised, wrote one `reads.bam` for three runs. `glob` also took `?` literally.
- **Cause:** fsspec puts a list's files into one directory. Its HTTP filesystem treats `?` as the start of a query.
- **Fix:** `get` refuses two names with one destination before it downloads, and the module uses fsspec's general `glob`.
- **Test:** `test/tools/testdata/check_fsspec.py`.
- **Rejected:** Keeping the directories of a list, which would move the files of programs that rely on the flat layout.
