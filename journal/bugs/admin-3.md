# admin-3: verify reported lost data after one server lost its only disk

- **Found by:** a model acting as a tester.
- **How it showed:** `verify` exited with 14 beside two intact copies.
- **Cause:** It took any unrepaired bytes for lost ones.
- **Fix:** That of [runbook-15](runbook-15.md): a server that cannot read a disk lists no loss, and `verify` exits with 11.
- **Test:** The tester's script now passes. It has no Go test of its own.
- **Cost:** None beyond that fix.
- **Failed attempts:** None.
- **Second fix:** A server with truncated segments and a full disk still made `verify` exit with 14 beside two intact copies. It now exits with 11 if another server of that chain is intact and no loss is listed. Both results were seen with real processes. `TestUnrepairedBytesBesideAnIntactServerAreNotLost` fails without it.
