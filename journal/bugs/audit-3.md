# audit-3: pinned appends got `no_space` beside an empty chain

- **Found by:** a model acting as a tester.
- **How it showed:** With 3 full chains and an added empty one, `append --pin` failed for 21 and 22 of 40 prefixes.
- **Cause:** A new chain gets at most twice the usual share, so a full chain stays first for many prefixes. A pinned append tried only the first.
- **Fix:** After `no_space` it goes on to the next chain of its ranking, unless an earlier attempt may be stored. It still waits for a stalled chain.
- **Test:** `TestPinnedAppendWaitsForTheFirstChainWithSpace`, and `TestPinnedAppendThatMayBeStoredStaysOnAFullChain` for the condition. The tester's script exits with 0.
  `TestChainOnFullDisks` asserted the refusal, and now asserts the move. The simulation's probe of P5 does not count an append that has left a full chain.
- **Cost:** Each such append sends its blob once more for every full chain that precedes the one with space.
- **Failed attempts:** None.
