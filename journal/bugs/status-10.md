# status-10: the Back button showed an outdated status page as current

- **Found by:** a model acting as a tester.
- **How it showed:** It stayed green for 11 s.
- **Cause:** A history navigation uses a stored `no-cache` response without revalidation, and the script counts the age from its own start.
- **Fix:** Pages are sent with `no-store`.
- **Test:** `TestBackButtonShowsNoOutdatedPage`, in Chromium.
- **Cost:** None.
- **Failed attempts:** None.
