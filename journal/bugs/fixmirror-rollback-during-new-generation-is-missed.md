# A new generation accepted a rollback that followed it

- **Found by:** a model, acting as a tester.
- **How it showed:** A chain was rolled back after `enable --new-generation`, before the new upload had the end of its log. Every command exited with 0, and a confirmed blob read `unwritten`.
- **Cause:** The agent and the restores took all that only an earlier generation had for an accepted loss.
- **Fix:** `enable` records each chain's confirmed position in the generation's record, which counts as evidence. See [the options](../mirror-rules.md#what-a-new-generation-accepts).
- **Test:** `TestR34RollbackAfterTheStartOfAGenerationIsNotAccepted`.
- **Cost:** `--new-generation` fails while a chain confirms no position.
- **Second part (generation-1), found by reading:** The earlier generation confirmed appends between that position and the map's change. `enable` now changes the map, waits until the servers have it, takes the positions again, and changes the map once more, so that the agents read them. `TestNewGenerationCoversWhatTheEarlierOneConfirmsDuringItsStart` shows it.
- **Rejected for that:** Counting all that the earlier generation has of the last log needs that generation and its keys in every agent. Stopping the mirror first would leave it stopped if the command dies.
