# A waiver after a restore slowed with each generation

- **Found by:** the simulation: in seed 9415000102 of `TestMirrorEventSeeds` at 62fe4f1f it took 150 s with five generations, against a limit of 120 s.
- **Cause:** Each proof lists five kinds of objects of its log, and did so in one generation after the other.
- **Fix:** The generations are listed at once. The kinds keep their order, since a chunk is deleted only after its pack exists.
- **Test:** `TestWaiverTakesNoLongerWithSeveralGenerations`. With six lost epochs and listings of 40 ms, the waiver takes 12.1 s of virtual time with one generation or five. It took 25.6 s with five. That seed has another schedule on today's code, so it was not repeated.
