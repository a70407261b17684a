# K23: A hung registry node added 3 s to the time budget of P5

Found by a model that read the budget. No trial had reached the bound.

**Cause.** After a new connection to a registry node, a server waits 3 s before it connects to another. If no periodic poll had met the
hung node, that wait started with the proposal.

**Fix.** A server reads the registry once a member's fault has lasted for 2 s, so the wait overlaps the 5 s of detection. A fault that is
detected at once leaves those 5 s for it. Two hung nodes of five can still need a second wait (from the code).

**Test.** `TestP5HungRegistryNodeIsSkippedDuringTheDetectionOfAFault`, with a simulated registry.

**Cost.** A pause of 2 s can cause one more poll of the registry by each peer.
