# A restore did not name a pack whose start or end was damaged

- **Found by:** a model, acting as a tester.
- **How it showed:** One bit flipped in the last 64 KiB of a mirrored pack. The restore named no lost range, and the waiver gave up the whole pack.
- **Cause:** A restore trusted each pack's record. age needs the header and the last unit to open a file, and that unit also has the pack's directory.
- **Fix:** In part: a restore opens every pack that it needs, and names the range of one that fails. **The pack is still lost.** Decrypting the last unit without its tag would keep most blobs, but lets whoever can write to the store forge them. A second copy of the end needs a new kind of object, and helps no existing mirror.
- **Test:** `TestRestoreNamesAPackWhoseStartOrEndIsDamaged`.
- **Cost:** Two requests and about 224 KiB per pack, up to 32 at a time per log.
