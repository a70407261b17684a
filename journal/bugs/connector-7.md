# connector-7: `get` widened the mode of a file that it replaced

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** A file of mode 0600 had 0644 afterwards.
- **Cause:** The partial file followed the umask.
- **Fix:** It gets no permission for the group or others that the replaced file lacks, before any byte is written.
- **Test:** `TestLocalFiles/filled_empty_file`.
- **Cost:** None.
- **Failed attempts:** None.
