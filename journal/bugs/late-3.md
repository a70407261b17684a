# late-3: `cat --allow-incomplete` fails after whole packs are lost (open)

- **Found by:** a model, with a script that follows the runbook. 2f5e6884 omitted the lost blobs silently.
- **How it shows:** Every server loses its archive disk, and the loss is declared. `cat PREFIX --allow-incomplete` exits with 14, because an index "is damaged on every server". No answer is wrong.
- **Cause:** The lost packs get placeholders and keep their rows. A listing of chunks follows those rows to lost run indexes, and `--allow-incomplete` accepts only unidentified losses.
- **Why it stays:** No fix was written. The search would have to skip a run that is lost on every server, and flag the response. A lost index can also belong to readable blobs ([repair-4](repair-4.md)), which that would omit.
- **Script:** `waived_packs_fail_incomplete_cat.py`.
