# pattern-1: `--exclude 'Private\*.csv'` matched nothing, so the files were stored

- **Found by:** a model that tried the product as a user.
- **How it showed:** `sync` exited with 0 without a warning. An `--include` like it stored the marker without the images.
- **Cause:** `\*` is rclone's escape for a star. More generally, nothing compared a rule with the tree.
- **Fix:** Three steps, all before anything is stored.
  1. A backslash that a Windows path can contain, a drive letter, `~/`, an empty segment, a space after a comma in braces, and the `^`, `$` and `|` of a regular expression are refused. So is a backslash in `--marker`.
  2. Each rule also gets the meanings that a shell, rsync, Git or Windows would give it: any letter case, either encoding of an accent, a directory's name for its files,
     `**/` for no directory, no quotes or trailing comment, a list, a bare extension, a leading `!`, and the path of `DIRECTORY` in front. A rule is refused if it matches no file,
     and one of those meanings would change whether a file is selected. So is an `--exclude` that an `--include` overrides. A file that appears later is checked before it is staged.
  3. Any other rule that matches nothing, or that misses such a file, causes a warning.
- **Test:** `TestSync/misread_rules` in test/cli, which fails on the earlier code, and audit_test.go in internal/ops/ingest.
- **Cost:** With rules, one more walk at the start and one before the list. `\*` and `\?` must become `[*]` and `[?]`.
- **Rejected:** A warning alone comes too late for a service, since nothing can be deleted. Refusing every rule without a match would refuse a shared file of exclusions, with `Thumbs.db`.
  Refusing every difference between the meanings would refuse `*.tif` beside `a.tif` and `b.TIF`, which can be intended, and would need an option to override it.
