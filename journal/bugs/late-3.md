# late-3: `cat --allow-incomplete` failed after whole packs were lost

- **Found by:** a model, with a script that followed the runbook. 2f5e6884 omitted the lost blobs silently.
- **How it showed:** Every server lost its archive disk, and the loss was declared. `cat PREFIX --allow-incomplete` exited with 14, because an index "is damaged on every server". No answer was wrong.
- **Cause:** The lost packs get placeholders and keep their rows. A listing of chunks followed those rows to lost run indexes, and `--allow-incomplete` accepted only unidentified losses.
- **Fix:** If such a listing ends in `data_lost`, it is repeated without the runs that were declared lost and have no valid block. Its response has `has_unidentified_loss`.
- **Test:** `TestR8IncompleteListingOmitsAPackThatWasDeclaredLost`, `TestR8IncompleteListingOmitsNoReadableRun`.
- **Cost:** Each such page reads the invalid blocks of its lost runs, of which a placeholder has none.
- **Failed attempt:** Omitting the lost runs of every pack that was declared lost as a whole. A lost summary block makes a whole pack lost although nearly all its blobs
  are readable by range ([repair-4](repair-4.md)), and the second test showed that those were omitted.
