# rejoin-9: a registry node that is killed during its join can stay unreachable (open)

- **Found by:** `TestOverlappingRestartsLoseNoEntry/3`, once, on a loaded machine, with seed 18186781300908749856. Timing matters too.
- **How it shows:** A node removed its previous member, joined, was killed within 0.7 s, and resumed five times. It logged once that it had no leader. It then did not serve for 90 s, while the other two were voters.
- **Cause:** Not found. The warning was not repeated, so the node probably had a leader and never passed `waitForCatchUp`. A guess is that a learner does not recover if it is killed before its first snapshot.
- **Effect:** The registry has no spare node meanwhile. That test can fail by chance until this is fixed.
