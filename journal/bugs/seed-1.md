# seed-1: a fragment held a reused segment's old content (open)

- **Found by:** the simulation, in 1 of 4,290 new seeds.
- **How it showed:** Seed 9110122 at afe4fc8: after a power loss and a truncated index, a server's report offered 4 KiB to which nothing had been written (R15). No wrong answer was seen before the run stopped.
- **Cause:** Not analyzed. The simulation may also have miscounted the writes.
- **Fix:** None.
- **Test:** The seed.
- **Cost:** None.
- **Failed attempts:** None.
