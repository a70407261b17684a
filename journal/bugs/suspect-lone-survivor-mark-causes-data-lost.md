# Two crashes and one lost disk gave a false `data_lost`

- **Found by:** a tester (a model), on real processes. It is the case of found-30 that needs no damaged byte.
- **How it showed:** The middle and the tail were killed under load. The head formed a one-member epoch, and then lost its disk. Every receipt was readable,
  but listings, `cat`, new objects and new keys failed with `data lost`.
- **Cause:** The provisional seal stored the head's persist mark without its owner. The final seal extended to it, across a batch that had no receipt and no copy.
- **Fix:** The seal stores each member's mark, and ignores that of a member that is gone if two others have intact, lower ones. [The argument](../mark-owners.md) had a second reader, a model.
  Members create their mark files when an epoch starts, so that this also holds for an epoch's first batch and for a second log disk.
- **Tests:** `TestR11MarkOfAMemberThatIsGoneIsIgnored`, `TestR11MarkOnTheSurvivingDiskOfAnEmptiedMemberIsIgnored` and `TestSeedsWithALostLoneSurvivor`.
  `TestR11MarkOfAMemberThatIsGoneStaysWithoutTwoBounds`, `TestR11MarkOfAMemberWithItsDisksStays` and `TestRequiredLength` show that the mark stays in every other case.
- **Cost:** One file of 8 KiB per log disk and epoch, which no other disk's append waits for. About 50 bytes per member in a provisional seal.
  A receipt whose data and marks are lost on all three members, two of them through old disks, now reads `unwritten` also if the third had reported.
- **What remains:** The false `data_lost` needs a waiver in an epoch of two members, if another member's mark is missing or damaged, and if v0.6 proposed the provisional seal.
  The disks then equal those after the loss of a receipt and one old or damaged disk.
