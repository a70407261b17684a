# `ListParts` returned a replaced part if clocks differed

- **Found by:** a model that tested the core with clock errors.
- **How it showed:** A part was uploaded through a server whose clock was 5 s ahead, and replaced through another. `ListParts` had the first, so a resumed upload bound the name to the replaced bytes.
- **Cause:** The records of a part's attempts sort by the gateway's time.
- **Fix:** An attempt first takes the next write-once record of its part, and so learns the times before it. Its own time exceeds them. The parts' records keep their format, so gateways of v0.6 work beside new ones, by their clocks.
- **Rejected:** Listing the earlier attempts would make each part need every chain. Plain sequence numbers would sort before or after all attempts through v0.6.
- **Cost:** One small write for each part.
- **Test:** `testPartReplacesOneFromALaterClock`.
