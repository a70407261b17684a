# partial-3: servers with a waived pack stay `repairing` beside a peer without archive disks (open)

- **Found by:** a model acting as a tester.
- **How it showed:** A server without archive disks lost a segment, and both peers' packs lost the index of a run in it. Both peers were still incomplete after two waivers and 60 s. With a lost payload block instead, the chain became healthy.
- **Cause:** The lost block also has the end of the previous blob, whose batch only the server with segments still holds. So the peers do lack 20 kB. They cannot rebuild
  the block without the lost index, and cannot replace the pack with a segment without the lost batch's metadata.
- **Fix:** None. Like [trial-10](trial-10.md), it needs an extent that overlaps a pack.
- **Test:** `partial_waived_pack_beside_segments_stays_repairing.py`, which is expected to fail.
