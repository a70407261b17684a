# One flipped bit at the start or the end of a mirrored pack cost all of it

- **Found by:** a model, acting as a tester.
- **How it showed:** One bit flipped in the last 64 KiB of a mirrored pack. The restore named no lost range, and the waiver gave up the whole pack.
- **Cause:** age needs the header and the last unit to open a file, and that unit also has the pack's directory. A restore trusted each pack's record.
- **Fix:** The pack's record has a copy of both parts, still encrypted, so age authenticates them as before. A reader that cannot open the pack uses those. The audit does not, so it still finds the damage and uploads the pack again. A restore opens every pack that it needs, and names the range of one that fails.
- **Wrong guess:** It is enough to overwrite what the store returns. A second tester, a model, lost the whole pack to a read error at its end, and to a missing last byte. The ends and the size now come from the record alone (`TestPackIsRecoveredWithAnotherSizeOrUnreadableEnds`).
- **Still open (pack-1),** found by a third tester, a model: the batch table starts before the last unit, and every batch depends on it, so a flip there makes a restore give up the pack. Not tried yet: a copy of the whole table, and salvaging the pack's runs as `mirror read` does.
- **What remains:** A pack that v0.6 mirrored has no such copy. `mirror enable --new-generation` uploads it again.
- **Rejected:** Decrypting the last unit without its tag lets whoever can write to the store forge blobs. Trying each of its 524,288 bits would help existing mirrors, but only against one flipped bit, and by estimate takes a minute per pack.
- **Test:** `TestRestoreReturnsAPackWhoseStartOrEndIsDamaged`, `TestPackIsRecoveredWithoutItsHeaderAndLastUnit` and `TestRestoreNamesAPackWhoseStartOrEndIsDamaged`.
- **Cost:** A record has up to 91 KiB, for a pack of up to 4 GiB. A restore makes two requests and reads about 224 KiB per pack, up to 32 at a time per log.
