# history-3: an epoch change of a full chain failed pinned appends

- **Found by:** a model acting as a tester.
- **How it showed:** Draining, restarting or pausing the servers of a full chain failed 2 to 13 pinned appends with `unavailable`, beside an empty chain.
- **Cause:** The epoch change left an attempt's outcome unknown. `no_space` for the retry said nothing about that attempt, so the client could not move on.
- **Fix:** The head refuses a pinned retry only after a proof of absence and a confirmation of its epoch. It now also fences the request while it
  holds the claim, and sets `is_fenced`. Only then does the client move on. A delayed attempt names this epoch, whose head refuses it
  even if space has returned, or an earlier one, which commits nothing.
- **Test:** `TestR4FullChainFencesAPinnedRetry` and `TestPinnedAppendLeavesAFullChainThatHasFencedIt`. `TestPinnedAppendThatMayBeStoredStaysOnAFullChain`
  covers an old head, which omits the field. `TestFullChainPassesBlobsOnAndKeepsServing` no longer excuses pinned appends.
  In the tester's script with pauses, failures fell from 10 to 0.
- **Cost:** If the refusal is lost and space returns, the next retry still gets `no_space`. Like the fence of a first attempt, this one lasts for the head's next 131,072 retried requests.
- **Failed attempts:** None.
