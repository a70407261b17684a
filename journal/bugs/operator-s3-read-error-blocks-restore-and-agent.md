# One unreadable object in S3 stopped the mirror and every restore

- **Found by:** a model, acting as a tester, with a flipped bit on MinIO's disk.
- **How it showed:** MinIO answered each read of one chunk with 503. A restarted agent never began, and `mirror verify` and `mirror restore` failed even with `--accept-data-loss`.
- **Cause:** Every 5xx, 403 and broken response counted as a failure of the whole store. A directory did the same with `ENODATA` and `EILSEQ`.
- **Fix:** Such an object is unreadable if it fails twice more, each time after a successful read of another object: the first that the process has read since the previous one failed. A second tester, a model, showed that a fixed one fails once its generation is deleted. A timeout and Amazon's `SlowDown` never count. The directory knows those two errors.
- **Rejected:** A listing as the proof that the store works. An outage of only the reads would make the agent upload everything again.
- **Test:** `TestS3CallsAnObjectUnreadableOnlyIfItKeepsFailingWhileAnotherIsRead`, `TestReadErrorProvesNoDamage`.
- **Cost:** Up to four more requests after a failed read.
