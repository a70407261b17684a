# transfer-1: an upload backlog delayed the sync of the filesystem for the marker

- **Found by:** a model acting as a tester.
- **How it showed:** After a power loss, `sync` stored an emptied file and the marker.
- **Cause:** The task that probes files and checks the marker also waited for the upload budget.
- **Fix:** A separate task syncs the filesystem while a marker exists, also during an outage. Settled files wait in a queue, so the probes of the others continue. Over 65,536 queued files still delay the probes, but not the sync.
- **Test:** `TestPowerLossOfTheClient/marker_during_an_upload`. No test covers the probes during a backlog.
- **Cost:** The sync of each second now continues while the names are bound.
- **Failed attempts:** None.
