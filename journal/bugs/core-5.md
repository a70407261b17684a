# core-5: a fill request marked intact data as damaged

- **Found by:** a model acting as a tester.
- **How it showed:** After one such request `verify` no longer found every copy intact.
- **Cause:** An offset inside a batch was taken for a batch boundary, as in [input-4](input-4.md).
- **Fix:** That of input-4.
- **Test:** `TestDamageThatStartsInsideAnIntactBatchIsCleared`. The tester's script now passes.
- **Cost:** None beyond that fix.
- **Failed attempts:** None.
