# bucket-5: the fsspec module's mapper read another object

- **Found by:** a model acting as a tester.
- **How it showed:** `get_mapper()["d[1]/f"]` returned a dictionary with the bytes of `d1/f`.
- **Cause:** fsspec's `FSMap` reads with `cat`, which expands glob patterns.
- **Fix:** `get_mapper` uses an instance with `expand_patterns=False`. An `FSMap` that is constructed directly needs that argument.
- **Test:** `TestSecureCluster/fsspec_methods` in test/tools.
- **Cost:** The mappers have their own connection pool.
- **Failed attempts:** None.
