# No server reported the age of its scrubs

- **Found by:** a model's search for fields that no product code writes. `deadcode` does not report it, because the method is exported and its type reaches reflection.
- **How it showed:** `/metrics` never had `chainstore_disk_scrub_age_seconds`, so the alert `ChainstoreScrubOverdue` could not fire. Scrubbing itself worked.
- **Cause:** The scrubber computed the age, and the collector exported the field, but the server's status did not connect them. The tests of the collector and of the alert supplied the value themselves.
- **Fix:** The status has the age of each disk, from 10 s after the server's start.
- **Test:** `TestStatusHasTheScrubAgeOfEachDisk`.
