# found-31: servers with segments and with a partial pack never agreed on a waiver

- **Found by:** a model, from the code. `TestR14ServersWithSegmentsAndWithAPartialPackAgreeOnAWaiver` later confirmed that the servers do not get that far.
- **How it showed:** One server had a gap in its segments, and its peers a partial pack of that range. The chain needed a waiver, and the operator had to replace a server first.
- **Cause:** One side described the loss as a gap, and the other as a pack with a digest. Each also knew names that the other did not.
- **Fix:** The server with the gap takes the pack, and its segments become a [supplement](../supplements.md). All servers then have the same rows and the same retained names.
- **Test:** The above, which reads through two different tails.
- **Cost:** That server stores the range twice.
- **Remaining:** The waiver still does not complete if one of its segments there is [damaged](fix3-pack-over-gap-drops-indexed-records.md) or of log format 1, if their index exceeds the supplement's memory, or if the pack exceeds half of its free space.
