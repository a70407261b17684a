# pinned-substitute: a pinned retry was stored twice after a pack's summary was lost

- **Found by:** a model that read the code. It was a lead without a test.
- **How it showed:** A pack lost its summary and the index of one run in every copy. After the declaration, a rebuild of the catalogs and a waiver, the retry of a pinned append of that run got a second receipt.
- **Cause:** Substitutes omitted the rows of request IDs. A rebuild already derived those of readable runs, so only lost runs were affected.
- **Fix:** Substitutes have every row. If they fill the whole summary, the pack is not partial and needs no waiver. The retry gets `data_lost`.
- **Test:** `TestR8PinnedRetryFindsItsRowInASubstitute`, `TestSubstitutesKeepEveryRow`.
- **Cost:** None: the rows use blocks that were filled with zeros.
- **Limit:** Substitutes of 2f5e6884 lack those rows, so their pack is partial after a rebuild if it also has a lost run.
