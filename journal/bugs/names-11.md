# names-11: Plain appends waited for an added chain that had no epoch

Found by a model acting as a tester. Beside a read-only chain, 10 of 20 appends failed after `add-chain`, although another chain was
healthy.

**Cause.** An answer without a projection was neither a failure nor a suspicion, so the append only polled that chain. It did the same after
every chain had refused its first connection.

**Fix.** Such an answer moves the append and makes later ones avoid the chain. An append that knows no epoch polls each chain of its ranking
in turn, for 300 ms.

**Test.** `TestAppendLeavesAChainWithoutAnEpoch` and `TestAppendFindsTheOnlyChainThatStarts`.

**Cost.** While a cluster starts, a prefix's first appends may go to a chain that is not its first choice.

**Failed attempt.** Charging each turn to the retry budget delayed a receipt until 3 s after its chain had started.
