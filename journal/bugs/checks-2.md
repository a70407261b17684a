# checks-2: two kinds of comparison claimed copies that the head had not checked

- **Found by:** a model, while it made the simulation compare a comparison's `copies` with the disks.
- **How it showed:** The response to a check of readability claimed 3 copies of a blob that was damaged on one of 3 members. So could a comparison of inline content.
  This client and those of 785233b and 40110fd ignore that number.
- **Cause:** Any one copy answers these two requests, but their responses counted every member.
- **Fix:** They claim 0 copies. The other comparisons already confirm each member's copy.
- **Test:** `TestR2ComparisonClaimsOnlyCopiesThatItHasChecked`, and the simulation's `checkCopies`.
- **Cost:** None.
- **Failed attempts:** None.
