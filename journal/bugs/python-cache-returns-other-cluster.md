# An fsspec cache returned another cluster's bytes

- **Found by:** a model acting as a developer, from the code.
- **How it showed:** With one `cache_storage`, the second of two clusters returned the first one's object.
- **Cause:** The key was only the name. fsspec also reused a cache's instance after `CHAINSTORE_URL` had changed.
- **Fix:** [Each cluster has a subdirectory](../python-errors.md#the-key-of-a-cache), and the variables are part of an instance's key.
- **Test:** `test_cache_separates_clusters` and `test_cache_separates_clusters_at_one_address`.
- **Cost:** Earlier cache entries are downloaded again. A process needs a server for its first cached read.
