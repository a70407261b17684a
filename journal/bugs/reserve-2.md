# reserve-2: a pickled fsspec mapper omitted keys during an outage

- **Found by:** a model acting as a tester.
- **How it showed:** After pickling, `getitems(keys, on_error="omit")` returned nothing while the server was down.
- **Cause:** `FSMap.__reduce__` names the base class, so the copy lacked the fix for [markers-1](markers-1.md).
- **Fix:** The mapper is unpickled as its own class.
- **Test:** `check_omitted_keys` with a pickled mapper, in the subtest `fsspec_methods` of test/tools. It fails without the fix.
- **Cost:** None.
- **Failed attempts:** None.
