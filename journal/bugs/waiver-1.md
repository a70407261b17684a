# waiver-1: `verify` said that no object was lost while one read `data_lost`

- **Found by:** a model acting as a tester. The exit code and the message were a regression of the fix of [probation-2](probation-2.md).
- **How it showed:** Two servers had cached an object's index, which was then damaged in every copy of its pack. `verify` exited with 11, and neither it nor `declare-lost range` named the object.
- **Cause:** The list of losses omits a run that a peer can look up, and the peer answered from its cache.
- **Fix:** A server evicts the cached indexes of a pack when `verify` or the scrubber finds damage in it, or a read finds new damage.
- **Test:** `TestCachedIndexDoesNotHideItsLossFromTheList` fails without it. The tester's script passed once by default, and once with `--index-only`.
- **Cost:** Each eviction scans the cache, which was not timed. An object whose index survives only in caches reads `data_lost` from then on, instead of after the next restart.
- **Failed attempts:** None.
