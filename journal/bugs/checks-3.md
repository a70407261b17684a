# checks-3: a plain append never returned to a chain that had been full

- **Found by:** a model that added the simulation's handover faults to the profile of `TestSeedsWithRollbacks` (seed 13000291, at f9e5025).
- **How it showed:** One chain was halted, and the other was full for some seconds. Two plain appends failed after 30 s, although the second chain had taken others for 20 s (C35).
- **Cause:** `no_space` excluded a chain for the rest of that append.
- **Fix:** An append that is still waiting may try that chain again after 5 s, as a new one does. It still fails at once if every chain is full.
- **Test:** `TestAppendReturnsToAChainThatIsNoLongerFull`.
- **Cost:** While its other chains are down, an append sends its blob to each full chain every 5 s.
- **Failed attempts:** None.
