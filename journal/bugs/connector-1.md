# connector-1: after a power loss of the instrument, `sync --marker` named an empty file

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** A file of 20 MiB had been staged. After the power loss it was empty and the marker existed, so `sync` stored it with 0 B and exited with 0.
- **Cause:** The instrument did not sync its files. The journal made the marker durable within 5 s, and the data only after 30 s.
- **Fix:** `sync` syncs each file that it stages, and the filesystem whenever it finds the marker beside a changed tree. What remains: bytes that the instrument never synced, and that `sync` had no chance to see, are gone before it can act, and nothing on the disk shows that.
- **Test:** `TestPowerLossOfTheClient/staged_file`. `connector_unsynced_file_is_named_empty.py` shows what remains.
- **Cost:** One sync for each staged file, and one of the filesystem at the end of a run.
- **Failed attempts:** None.
