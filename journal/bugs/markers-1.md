# markers-1: the fsspec module omitted keys during an outage

- **Found by:** a model acting as a fixer, from a tester's lead.
- **How it showed:** With a refused connection, a mapper's `getitems(keys, on_error="omit")` returned nothing, as for absent keys.
- **Cause:** fsspec omits a key after any error, in `cat` too.
- **Fix:** Both omit only absent names and directories, and raise other errors.
- **Test:** `check_omitted_keys` in the subtest `fsspec_methods` of test/tools. It fails without the fix.
- **Cost:** A caller that accepts partial results needs `on_error="return"`.
- **Failed attempts:** None.
