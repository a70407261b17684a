# A transient read error of the mirror became `data lost`

- **Found by:** a model, acting as a tester.
- **How it showed:** All servers had lost a blob, and the mirror's directory returned EIO three times. 45 s later `declare-lost range` gave the blob up, while `mirror read` returned it.
- **Cause:** The directory store mapped EIO to a checksum mismatch, and the log reader remembered a failed object for the life of the process.
- **Fix:** `protocol.ReadResult` has three values, and EIO is unknown (R35). Each report of absence repeats the failed reads, and fails for an unknown one. The audit found the same mistake in salvage, which finished without a silent mirror and ignored its failed fetches, and in the readers, which ignored a pack whose record was missing or unreadable.
- **Test:** `TestR35UnreadableObjectProvesNoLoss`, `TestR35EarlierDamageIsNoProof`, `TestR35SalvageWaitsForTheMirror`, `TestR35RestoreUsesAPackWithoutItsRecord`, `TestReadErrorProvesNoDamage`.
- **Cost:** A bad sector in the store needs `--accept-data-loss` before a declaration. A declared range counts as missing until the agent has answered.
