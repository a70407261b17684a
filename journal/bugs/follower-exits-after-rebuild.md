# A follower exited after a rebuild had abandoned its epoch

- **Found by:** a model, acting as a tester. It was a regression of the deletion of v0.5's fallbacks.
- **How it showed:** After `rebuild-registry --lost`, a running `cat --follow` exited with `invalid argument`.
- **Cause:** The scan that replaced a refused subscription was taken for a fallback for v0.5. A server also refuses a cursor in an abandoned epoch.
- **Fix:** That scan is back, under a name that says why.
- **Test:** `TestFollowerScansWhileItsCursorIsRefused`.
