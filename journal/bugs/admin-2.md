# admin-2: `verify` said `intact` for a server that lacked data

- **Found by:** a model acting as a tester.
- **How it showed:** A server that was cut off, or another server at its address, passed with exit code 0.
- **Cause:** A server verifies the logs that it knows of. Nothing checked its name, or that it knew the latest epoch.
- **Fix:** After the last step the client requires the server's name and cluster, and a complete copy by `ListCompleteCopies`, apart from the bytes that it reported as unrepaired.
- **Test:** `TestVerifyFailsForAnotherServerAtTheAddress`.
- **Cost:** `verify` waits up to 15 s for a server to become a complete member, and fails for a drained one.
- **Failed attempts:** None.
