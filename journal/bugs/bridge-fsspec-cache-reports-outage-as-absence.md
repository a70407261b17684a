# A cache reported an outage as absence

- **Found by:** a model acting as a tester.
- **How it showed:** Through `simplecache` and `filecache`, `exists`, `isfile` and `in` were false for a stored object while the server was down. `get` overwrote equal base names.
- **Cause:** The caches and mappers use fsspec's generic methods, which catch every exception.
- **Fix:** Above this filesystem, they pass those calls on to it. See [the design](../python-errors.md).
- **Test:** `test_failure_is_no_absence` and `test_absence_and_copies`, through each wrapper.
- **Cost:** The package replaces methods of fsspec's classes when it is imported.
