# files-1: `sync --dry-run` exited with 0 where the real pass is refused

- **Found by:** a model, as a lead.
- **How it showed:** With a marker, a file whose name holds other bytes was "planned" or "changed", and the real pass exited with 5. So it was for the `NAME` of another finished run.
- **Cause:** The dry run applied only the rules of a run without a marker.
- **Fix:** It makes the real pass's checks of the name and the stored markers, and fails a changed file once the marker exists. It cannot test a reservation, which takes an append.
- **Test:** `TestSync/dry_run_reports_refusals` in test/cli.
- **Cost:** Those lookups, and with a wildcard marker one listing.
- **Failed attempts:** None.
