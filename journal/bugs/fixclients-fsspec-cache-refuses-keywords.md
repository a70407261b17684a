# fsspec's caches refused keyword arguments

- **Found by:** a model acting as a tester.
- **How it showed:** `get(rpath=, lpath=)` and `info(path=)` raised `TypeError`, and `exists("simplecache://NAME")` got 400.
- **Cause:** The caches forwarded their arguments to methods with other parameter names.
- **Fix:** The filesystem uses fsspec's names, and the caches strip their protocol.
- **Test:** `test_parameters_have_the_names_of_fsspec`.
- **Cost:** None.
