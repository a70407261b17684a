# instrument-8: `compare` missed a file that was opened after its own comparison

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** It exited with 0 while a writer had buffered bytes.
- **Cause:** The final pass compared only stat results.
- **Fix:** That pass, which `sync --marker` shares, also probes each file for writers.
- **Test:** `TestLocalFiles/opened_during_compare`.
- **Cost:** Two more opens of each file.
- **Failed attempts:** None.
