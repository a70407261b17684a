# A follower's frames waited for an unrelated chain

- **Found by:** a model acting as a tester, in 4 of 4 runs.
- **How it showed:** While one chain was down, a restart in another delayed that one's frames by 24 to 27 s.
- **Cause:** A new epoch needs a scan, and the previous scan still waited for the failed chain.
- **Fix:** A new epoch cancels the running scan. The next one keeps what that has found, and lists each chain by itself. A listing on the chain's own task would need a second owner of the scanner's state.
- **Test:** `TestR33FrameWaitsForNoOtherChainAfterAnEpochChange`.
- **Cost:** A scan that runs during an epoch change lists its new chunks again.
