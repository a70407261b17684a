# K23: A hung registry node added 3 s to the time budget of P5

Found by a model that read the budget. No trial had reached the bound.

**Cause.** After a new connection to a registry node, a server waits 3 s before it connects to another. If no periodic poll had met the
hung node, that wait started with the proposal.

**Fix.** A server reads the registry once a member's fault has lasted for 2 s, so the wait overlaps the 5 s of detection. A fault that is
detected at once leaves those 5 s for it.

**Test.** `TestP5HungRegistryNodeIsSkippedDuringTheDetectionOfAFault`, with a simulated registry.

**Cost.** A pause of 2 s can cause one more poll of the registry by each peer.

**Second fix.** Two hung nodes of five needed two waits, so with five nodes a wait is now 1.5 s. A starting server contacted its third node after
8.9 to 10.0 s in 4 runs before, and after 4.5 to 5.3 s in 9 runs since. `TestHungMinorityIsSkippedWithinOneConnectInterval` fails without it.
A slow registry of five nodes gets further handshakes sooner: by calculation, about as many per node as one of three. No fleet's restart was measured with five.

**Third fix.** That still exceeded the 3 s of the budget, and so did one hung node, with 3.8 to 4.6 s. A hedge came only every 0.6 s, and a call that followed a timeout waited
that long again at the same node. The wait is now 2.4 s, a hedge starts exactly when it ends, and a call does not wait again for a handshake that an earlier one left unfinished.
With five nodes, a starting server contacted its second after 1.2 s and its third after 2.4 s, in 3 runs each. `TestStartingClientPassesAHungMinorityWithinTheBudget` fails with the old wait.
A slow registry gets further handshakes a fifth sooner. No fleet's restart was measured with that.
