# seed-2: an archived segment was not deleted (open)

- **Found by:** the simulation, in 1 of 4,290 new seeds.
- **How it showed:** Seed 9102261 at afe4fc8: a server that was killed while it wrote an index kept that segment after it had packed all of its batches.
- **Cause:** Not analyzed. The check was new for servers with faults.
- **Fix:** None.
- **Test:** The seed.
- **Cost:** None.
- **Failed attempts:** None.
