# K2: a range read as lost beside a received pack

- **Found by:** a review of a failed simulation seed.
- **How it showed:** It was derived from seed 408291: while a complete pack awaits its installation, no server has the range indexed.
- **Cause:** The server reported the gap with all disks accounted for.
- **Fix:** A server with a received pack whose range is not indexed does not claim that in a lookup, so the read answers `unavailable`.
- **Test:** `TestR14RangeOfAReceivedPackIsNotLostWhileThatIsInstalled`.
- **Cost:** Another range that is really lost also reads as `unavailable` during that time.
- **Failed attempts:** None.
