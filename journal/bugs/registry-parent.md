# registry-parent: after a rollback, a proposal in flight followed the wrong entry

- **Found by:** the simulation, in one seed, as a violation of R11.
- **Cause:** An append required only that the stream had no entry with its number or a higher one. If the registry returned to epoch 1 between a proposer's read and its commit of epoch 3,
  the stream got a gap that no server could fill. If another epoch 2 came first, the stream was no longer one history.
- **Fix:** The transaction also compares the parent's checksum. It works on existing entries, so no format changes. A server of the previous release does not compare.
- **Options:**

  | Option | Why not |
  | --- | --- |
  | Read the parent just before the append | A pause leaves the same window |
  | Compare the parent's revision | After a rollback, the other epoch 2 is likely to get the same one |
  | A key that is named after the checksum | Older entries have none, and older nodes take an unknown key for damage |
  | Compare the whole value | Each node evaluates the comparison on its own database. One flipped bit anywhere in the parent would make that node skip the append |
  | **Compare the first 40 bytes, with two inequalities** | Chosen |

- **Cost:** A node with damage in those 40 bytes still skips the append, and would report the parent as the latest epoch until it rejoins. So `LatestNumber` now verifies a chain's last entry, and bypasses such a node.
- **Tests:** `TestR16ProposalInFlightLeavesNoGapAfterARollback`, `TestR16ProposalInFlightDoesNotFollowAnotherParent`, `TestProjectionFollowsOnlyItsParent` and `TestNodeWithADamagedParentReportsNoOldEpoch`.
  The simulation now also fails on a gap.
