# One large frame got `cat` killed under a memory limit

- **Found by:** a model acting as a tester.
- **How it showed:** With a frame of 200 MiB, `cat` was killed under 128 MiB, and `cat --json` under 512 MiB. A position file never passed that frame.
- **Cause:** A frame of up to 256 MiB is fetched whole before its first byte, whatever the limit. `--json` also encoded every frame whole.
- **Fix:** A held frame moves to a temporary file beyond an eighth of the cgroup's limit, and the read-ahead gets another eighth. `--json` encodes piece by piece, with the gateway's code.
  Holding less would have been simpler, but a failed read could then leave a part of a smaller frame.
- **Test:** `TestHeldFrameMovesToATemporaryFile`.
- **Cost:** Under such a limit, a large frame is written and read once more. Like the other forms, `--json` can now end with an error inside a frame above 256 MiB.
