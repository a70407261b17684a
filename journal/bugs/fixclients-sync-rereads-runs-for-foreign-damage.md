# Unreadable bytes of another lab make `sync --runs` compare all runs in each pass (open)

- **Found by:** a model acting as a tester.
- **How it showed:** 12 of 12 unchanged runs were read again in each of 3 passes, until the loss is repaired or declared.
- **Cause:** A chain reports only the number of its unreadable bytes, so no record of a run counts while that is above zero.
- **Rejected:** Keeping that number in the record. Damage comes in whole blocks, so after one block is repaired, a damaged block of this run would give the same number, and the run would be called `equal`. A watching service has that gap between two of its checks.
- **What a fix needs:** Servers that report which ranges they lack, or whether any belongs to a given prefix.
