# runbook-14: a disk from before a reinstall declared the current disk lost

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** One start with an old archive disk made the server ignore its current one for ever, with the last copy of ten blobs.
- **Cause:** `mergeIdentities` inferred that a disk had replaced an absent one if it was formatted at the same path and neither listed the other. That relation is symmetric.
- **Fix:** The inference is gone, for a start and for a disk that is mounted later, and with it the field `format_path`. Readers ignore the field, so the format version stays.
- **Test:** `TestDiskFromBeforeAReinstallDoesNotReplaceTheCurrentOne`. Two tests asserted the inference. They now assert that the previous disk is `missing`, and that a declaration ends that. The simulation's operator makes that declaration after the faults, for a missing disk whose path has another disk.
- **Cost:** If a disk is formatted while no disk that knew its predecessor is readable, the predecessor stays `missing` until `declare-lost disk`. So do the other disks that a disk from before a reinstall lists.
- **Failed attempts:** None.
