# The link in a cloned spool's writer ID made followers omit the original's frames

- **Found by:** a model acting as a tester of 0397a909. No release had this bug.
- **How it showed:** A spool and its clone wrote to one prefix, and a restore lost two runs of the clone. A follower and a resumed `cat` then omitted 20 later, acknowledged frames of the original, with exit code 0.
- **Cause:** Both spools linked their next run to the same part. So the clone's orphan took the original's running writer for its predecessor, and stated receipts for parts that were not written yet.
- **Fix:** The link is undone, and frames-2 is open again. That bug withholds frames and names them, which is the lesser harm.
- **Rejected:** Stating no receipt beyond the last known part, and remembering longer that a spool is a copy. An image of a disk cannot be told from its original, so a false link would still pass a gap that is in flight.
- **Test:** The tester's script passes without the link. `TestOrphanPassesNoGapOfAnotherWriter` covers the rule that remains.
