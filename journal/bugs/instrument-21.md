# instrument-21: a cancelled `get` truncated the file that another host had delivered

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With locks that are local to each host, two downloads shared one partial file.
- **Cause:** A download cut the file to its own position when it started or stopped, and padded the last block.
- **Fix:** A download writes only the object's bytes at their offsets, and never cuts the file below the object's size. The last block is written without padding. Sharing is then harmless.
- **Test:** `TestLocalFiles/shared_partial_file`.
- **Cost:** The partial file of a large, interrupted download has its full apparent size.
- **Failed attempts:** None. A name for each host was rejected: a job that resumes on another node would leave its partial file behind.
