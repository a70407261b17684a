# ci-21: with the race detector, a test's reads nearly exceeded a pool's stall timeout

- **Found by:** a model that repeated the tests with the race detector, on 7 cores of a busy machine.
- **How it showed:** `TestStalledReadersDelayNoOtherAndResume` waited for 20 reads, and the tail served 12.
- **Cause:** Twelve responses fill `large_responses`, which refuses its waiters after 1 s without a grant. The first response took about 60 ms without the detector, and 630 to 820 ms with it, on otherwise idle cores.
- **Fix:** Only with the detector, the last 8 requests follow the 12th response. The ordinary run and all assertions are unchanged.
- **Test:** That test. With the detector, beside each other on the same cores, the old version failed its first run and the new one passed 30.
- **Cost:** None.
- **Failed attempts:** None.
