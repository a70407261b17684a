# An object was listed as `unreadable` while a server was rebuilding its catalog

- **Found by:** seed 5306143 of `TestSeeds`, and examined by a model. The history checker reported `P2: object "load/objects/0/2" has two values`.
- **How it showed:** Three faults damaged the same block of a pack on all three servers. The third server still had those batches in unused segments, and had just restarted with a corrupt catalog.
  A listing returned the object with only its name, as `unreadable`. 21 ms later the head had restored the pack from those segments.
- **Cause:** The listing was wrong, not the checker. It may call an object `unreadable` only if no server can have its index, but it counted each server that answered.
  The third one answered without the name, with a gap over its batch and with `has_all_disks=false`. A lookup of the single name already took that for no evidence.
- **Wrong guess:** That a lookup ignores unused segments. A server with such a segment fails the lookup, and so was never counted.
- **Fix:** The listing is `unavailable` while a server has an unwaived gap over the batch and has not read all its disks, unless the range was declared lost. The checker is unchanged.
- **Test:** Four cases of `TestObjectIsListedAsUnreadableOnlyIfNoServerCanHaveItsIndex`. On the commit that showed it, the seed passes with the fix: the same listing returns the true description 42 ms later.
- **Cost:** If that server's disk has failed for good, such a listing waits until the disk or the range is declared lost, as a read of the object does.
