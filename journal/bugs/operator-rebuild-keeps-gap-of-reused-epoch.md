# A rebuild kept the gap of an epoch number that was used again

- **Found by:** a model that tested the operator's tools.
- **How it showed:** A restored chain was later destroyed, given up and reinstalled. Its new epoch with the gap's number was sealed at the old log's length, stayed provisional, and reported bytes as lost that were never written.
- **Cause:** The rebuild removed the lost ranges and waivers above the restored history, but not the gaps. A gap also lets its epoch end without fencing a member.
- **Fix:** It removes those too. The chain's record that it was once restored stays.
- **Test:** `TestRebuildDropsTheGapsOfReusedEpochs`.
