# A query of an append's outcome took no claim

- **Found by** a model that read the change which made a retry [wait only for its own first attempt](../head-cost.md#changes). No release has the bug.
- **How it showed:** in a unit test only. A resumed upload asks the head whether an unconfirmed blob was stored. While a retry of that blob was uncommitted, the answer was `not_found`, which costs a second copy. While its first attempt was uncommitted, the earlier of two queries never returned. Nor would a retry that a query followed, and it would have kept its claim until a restart.
- **Cause:** a first attempt has one signal, because retries exclude each other by their claims. The query shared the retries' code, but not their claim. The wait for the whole queue had hidden that.
- **Fix:** the query holds the request's claim during its wait and its lookup.
- **Test:** `TestOutcomeQueriesWaitForEveryKindOfAttempt`, and a mutant.
- **Cost:** one claim per query.
