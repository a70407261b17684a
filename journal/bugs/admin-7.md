# admin-7: a restored deployment directory passed for a new one

- **Found by:** a model acting as a tester.
- **How it showed:** With a backup from before `init-registry`, `init` changed a running server's address, and `init-registry` loaded the first map into an emptied registry.
- **Cause:** Only a file in the directory recorded the initialization.
- **Fix:** Before `init` changes the first map, and before `init-registry` loads it, they ask the registry and the servers for a map. If none of them answers, `init` changes the map only with `--replace-first-map`.
- **Test:** `TestBackupFromBeforeInitializationCannotResetTheCluster`. Its last part stops the cluster, which nothing then distinguishes from one that has never run.
- **Cost:** These steps wait 1 s for a registry that does not run, and 3 s for silent servers.
- **Failed attempts:** Servers do not accept the operator's certificate, so the request uses `admin.token`.
