# reserve-4: `sync` without `--marker` needed more chains to start

- **Found by:** a model acting as a tester. No release had it.
- **How it showed:** With an `append` token and one of two chains down, a `sync` of one file succeeded for 9 of 64 names, against 18 before. Each start also logged a refusal per chain. Other tokens needed every chain.
- **Cause:** The attempted fix of object-4 read `NAME/.sync-marker` at the start.
- **Fix:** That read is removed.
- **Test:** `TestSync/file_named_like_a_reservation` in test/cli fails with that read, though it stops no chain. The tester's script, which does, passed.
- **Cost:** object-4 is open for every token.
- **Failed attempts:** None. Skipping the read only for `append` tokens would have left the others dependent on every chain.
