# ci-3: a test could not execute its copy of the binary

- **Found by:** CI.
- **How it showed:** `TestResumption/unreadable_subdirectory` failed once with "text file busy".
- **Cause:** A parallel test forked while the copy was open for writing, and its child held that descriptor until its exec.
- **Fix:** A subprocess writes the copy.
- **Test:** That test, with the same assertions.
- **Cost:** None.
- **Failed attempts:** None.
