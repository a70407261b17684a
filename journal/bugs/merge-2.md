# merge-2: the mapper of a caching filesystem reads another key, and omits keys during an outage (open)

- **Found by:** a model acting as a tester.
- **How it showed:** Over the module, the mappers of `simplecache`, `filecache` and `blockcache` read `x1` for the key `x[1]`. With `blockcache` and a stopped server, `getitems` with `on_error="omit"` returned no keys. No documented recipe uses these filesystems.
- **Cause:** They use their own `get_mapper` and `cat`, which bypass the module's. The module cannot distinguish a mapper's key from a pattern of `cat`.
- **Fix:** None. It needs caching filesystems in the module, or a process-wide patch of fsspec's classes.
- **Test:** `merge_cache_mapper_reads_other_key.py` in test/knownbugs, expected to fail.
- **Failed attempts:** Preferring an existing literal name in `_expand_path` corrected `x[1]`, but the absent key `x[12]` still read `x1`. A default of `expand_patterns=False` corrected both, but removes the documented patterns of `cat` and `get`. Neither corrected the omitted keys.
