# local-2: a disk that hangs on lookups still blocked the start

- **Found by:** a model acting as a tester of the fixes.
- **How it showed:** The server logged nothing and never listened.
- **Cause:** The command looked for the format's marker in each directory in turn, before the code that the fix of storage-4 covers.
- **Fix:** It inspects them in parallel, and gives up 2 s after a log disk has answered.
- **Test:** The tester's script only, which needs a FUSE mount that hangs. There is no Go test yet.
- **Cost:** Such a start takes 2 s longer.
- **Failed attempts:** None.
