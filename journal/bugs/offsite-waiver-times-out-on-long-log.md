# The waiver after a restore of a long log always timed out

- **Found by:** a model, acting as a tester.
- **How it showed:** A log whose listing took over 8 s was restored. Every `declare-lost range --waive-proof` failed with "its agent has not answered in time".
- **Cause:** Each proof needed a listing that started after its request, and ended within the server's timeout. The next request discarded the late result.
- **Fix:** A listing of over 2 s also answers later requests for the ranges that were requested before it began, for ten times its duration. No server could supply those to an upload meanwhile. Listing only the keys near the range was rejected, since a pack's size has no bound.
- **Test:** `TestWaiverOutlastsASlowListing`.
- **Cost:** The first command still times out, and must be repeated once the listing has ended.
