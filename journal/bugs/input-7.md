# input-7: one flipped bit in the catalog's MANIFEST made a server panic at every start

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** `panic: pebble: invariant violation` in a compaction, within 4 s of each start.
- **Cause:** Pebble ignores a MANIFEST from its first invalid record on. Without the second record it used the tables' sequence numbers again. Dropping a later record rolls the catalog back silently.
- **Fix:** `checkManifest` reads every record before Pebble does. An invalid one, or a MANIFEST that ends after its first record, leads to a rebuild. A fatal message of Pebble deletes the MANIFEST before the process ends, so the next start rebuilds.
- **Test:** `TestDamagedManifestIsRefused` flips a bit and truncates at every offset.
- **Cost:** A power loss that tears a MANIFEST record now causes a rebuild of the catalog.
- **Failed attempts:** Requiring two records of every MANIFEST refused a new database after a crash in its first open. That one has no table, and is exempt.
