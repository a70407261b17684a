# A restore with a retired key cut the logs

- **Found by:** a model, acting as a tester.
- **How it showed:** `mirror restore --site` with a key file from before a rotation exited with 0. It ended the logs at the rotation, revived a revoked token, and made the new site encrypt to the retired key.
- **Cause:** The restore opened any generation record that its keys fitted, and a key mismatch counted as damage.
- **Fix:** A restore needs the latest record. A mismatch is damage only if the key file opens every record of the object's generation, and is otherwise unknown (R35). With fewer keys, a restore also opens each pack that it needs.
- **Test:** `TestR35RestoreNeedsEveryKey`, `TestR35MissingKeyProvesNoLoss`.
- **Cost:** Two requests per pack, only if the key file is incomplete.
