# mirror-upload-loop: a pack that every server had damaged was uploaded every second

- **Found by:** the first test of `--allow-incomplete-mirror` on real processes. Its store had 8 copies of one pack after 8 s.
- **Trigger:** Every server loses a pack's table before it is mirrored. The agent uploads it as incomplete, and the servers try to repair theirs from that copy.
- **Cause:** That read fails, so the agent rejected the object as damaged, and uploaded the servers' bytes again. The new object invited the next read. No pack is ever deleted, so the store grew without a bound.
- **Fix:** An incomplete pack is rejected only if its bytes fail their authentication. A verified pack is still rejected for any failure.
- **Test:** `TestOnlyTheFlagAcceptsAMirrorThatMayLackReadableBlobs`.
