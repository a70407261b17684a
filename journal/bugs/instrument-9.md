# instrument-9: `get NAME /dev/fd/1` appended its status line to the bytes

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** The consumer of the pipe got both.
- **Cause:** Stdout was recognized by two spellings.
- **Fix:** Any link or device that leads to the file of stdout counts.
- **Test:** `TestLocalFiles/link_to_stdout`.
- **Cost:** None.
- **Failed attempts:** None.
