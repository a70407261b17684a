# input-4: a verify cursor inside a batch marked intact data as damaged

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After one such request `verify` said `data lost`, and the server stayed `repairing`.
- **Cause:** The scanner took any aligned offset for a batch boundary, and a restore looked for a batch that starts there.
- **Fix:** A verification and a restore first move back to the start of the batch that contains the offset. That also clears marks of earlier releases.
- **Test:** `TestCursorInsideABatchMarksNoDamage`, `TestDamageThatStartsInsideAnIntactBatchIsCleared`.
- **Cost:** Up to one batch's maximum size is read if no header is at the offset.
- **Failed attempts:** None.
