# Each new head admitted writes of a prefix that was long over its quota

- **Found by:** a model acting as a tester, as a lead without a script.
- **How it showed:** With 12 MB of quota on 3 chains, killing the heads added 0.8 MB, and each rolling restart 4 or 5 appends.
- **Cause:** Only a head asked the other chains, so a new one knew none of their bytes for half a second, and never those of a chain that was down.
- **Fix:** The other members ask too, at their start and then a tenth as often. The quota `lab/.object-blobs` also had the key of `lab`, and replaced its limits; it now has its own.
- **Test:** `TestNewHeadKnowsTheUsageOfTheOtherChains` and `TestQuotaOfABlobPrefixLeavesThatOfItsLab`.
- **Cost:** A fifth more requests for reports.
- **Not fixed:** After a restart of all servers, a head admits writes until its first round, within the stated overshoot. Refusing them would delay every recovery.
  An object called `lab/camera` counts only for `lab`, although the token of that instrument may write it. Counting it for the instrument would make each top-level object one.
