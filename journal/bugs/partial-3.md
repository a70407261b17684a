# partial-3: servers with a waived pack stay `repairing` beside a peer without archive disks (open)

- **Found by:** a model acting as a tester.
- **How it showed:** A server without archive disks lost a segment, and both peers' packs lost the index of a run in it. Both peers were still incomplete after two waivers and 60 s. With a lost payload block instead, the chain became healthy.
- **Cause:** Not traced. In each salvage, `UnpackDamaged` and `ConfirmLostBlocks` fail for lack of a valid copy, although only the waived range remains.
- **Fix:** None. The attempt for [partial-1](partial-1.md) failed here too.
- **Test:** `partial_waived_pack_beside_segments_stays_repairing.py`, which is expected to fail.
