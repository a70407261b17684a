# admin-4: the start-up error recommended `--format-empty`

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** An operator who followed it on both holders of an object lost that object, with intact disks.
- **Cause:** The message named the override instead of the command that has the last-copy check.
- **Fix:** It names `--format-only`.
- **Test:** `TestWrongDirectoriesAreRefused`.
- **Cost:** None.
- **Failed attempts:** None.
