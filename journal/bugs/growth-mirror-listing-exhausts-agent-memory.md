# The agent's memory grew with the archive

- **Found by:** a model, acting as a tester.
- **How it showed:** With four chains of 500,000 packs, the agent was killed at 1 GiB during its first listing.
- **Cause:** It held each pack's key in a map and two slices, and a directory store held all names of a directory.
- **Fix:** Packs are joined with their records as they are listed. The agent keeps a hash of each record's key and each pack's range. A directory is read 4,096 entries at a time.
- **Test:** `TestListingNeedsLittleMemoryPerPack`.
- **Cost:** Memory still grows, by less than 48 bytes per pack of four chains. `mirror verify --full` holds every key.
