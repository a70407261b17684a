# runbook-9: a declared range dropped the intact blobs of its batch

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** One blob was damaged in all copies and declared lost. After three replacements, 28 of 47 undamaged blobs read `unwritten`.
- **Cause:** Loss is declared per batch. A new server subtracted the range from its deficit, and so copied neither its records nor its intact blocks.
- **Fix:** Repair salvages a declared range: it merges the metadata and valid blocks of all copies, and stores the batch as indexed and damaged. The range counts as missing, and its waiver is inactive, until every peer has answered with all its disks, or one that has salvaged it. A batch whose records are unknown stays a gap. There are two new requests, `TypeReportDamage` and `TypeListRecords`.
- **Test:** `test/rules/salvage_test.go`. `TestSeedsWithABlockLostInEveryCopy` destroys one block in every copy, declares it, and replaces each disk and server.
- **Cost:** After each start a server salvages its declared ranges again, and is incomplete until then. A success is repeated daily.
- **Failed attempts:** None.
- **Remaining:** Seed 61100072 of that simulation, 1 of 200, ended with a provisional seal. Every copy of the live log's last pack had an invalid first block, and all members then lost power. The damaged range also has intact batches, so `IsDamageProven` is false and no member is heard. See [storage-13](storage-13.md). In seed 61102090 only one server had archived the batch when the block was destroyed. It kept the intact neighbors as missing, although its peers had them in segments. See [storage-14](storage-14.md).
