# instrument-17: a write lease opened the marker's gate

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Names were bound while a log was open.
- **Cause:** The probe's open failed with EAGAIN, and the gate took any error for "complete".
- **Fix:** EAGAIN means a writer. Any other error keeps the gate closed too, except for links and special files, which fail when names are bound.
- **Test:** `TestLocalFiles/leased_file`. `TestResumption/unreadable_subdirectory` now expects no name instead of the readable file's.
- **Cost:** With a marker, an unreadable file or directory delays every name.
- **Failed attempts:** None.
