# merge-2: the mapper of a caching filesystem read another key, and omitted keys during an outage

- **Found by:** a model acting as a tester.
- **How it showed:** Over the module, the mappers of `simplecache`, `filecache` and `blockcache` read `x1` for the key `x[1]`. With `blockcache` and a stopped server, `getitems` with `on_error="omit"` returned no keys. No documented recipe uses these filesystems.
- **Cause:** They use their own `get_mapper` and `cat`, which bypass the module's. The module cannot distinguish a mapper's key from a pattern of `cat`.
- **Fix:** Names are literal, and `blockcache` is [refused](../fsspec-module.md) with an error that its mapper cannot omit.
- **Test:** `check_caching_filesystems` and `check_literal_destinations` in test/tools.
- **Failed attempts:** Preferring an existing literal name in `_expand_path` corrected `x[1]`, but the absent key `x[12]` still read `x1`. A default of `expand_patterns=False` corrected both, but removes the documented patterns of `cat` and `get`. Neither corrected the omitted keys.
