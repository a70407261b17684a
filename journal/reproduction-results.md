# The testers' scripts on the merged fixes

Models acting as testers wrote a black-box script for each bug that they showed on 785233b. Each script ran once per commit, in its own network namespace, on 4 shared cores.

| Commit | Scripts | Exit 0 | Exit 1 (the bug shows) | Exit 2 (the setup fails) |
| --- | --- | --- | --- | --- |
| f4a3257 | 134 for the bugs of 785233b | 130 | 1 | 3 |
| f4a3257 | 10 for earlier bugs | 10 | 0 | 0 |
| c1402c4 | The same 134 | 130 | 1 | 3 |
| c1402c4 | The same 10 | 10 | 0 | 0 |
| e666a3f | The same 134 | 130 | 1 | 3 |
| e666a3f | The same 10 | 10 | 0 | 0 |
| c81e947d, on a busy machine | The same 134 | 130 | 1 | 3 |

## Scripts that do not pass

They are the same on all four commits, and none is a regression. The adapted copies last ran on c1402c4.

| Script | Exit | Reason | Adapted copy, with the same checks |
| --- | --- | --- | --- |
| record_k8_rollback_halts_chain | 1 | [record-7](bugs/record-7.md), a known issue | None |
| instrument_watch_drops_settled_versions | 2 | It waits for `compare`, which refuses derived names since [K5](bugs/K5.md) | Passes `--accept-derived-names`. Exit 0, with all 8 versions stored. 785233b lacks that flag |
| runbook_verify_misses_lost_epoch | 2 | It waits for a final seal, which needs a waiver since [runbook-18](bugs/runbook-18.md) | Waits for the spares and 10 s more. Exit 0, and 1 on 785233b |
| storage_embedded_batch_is_adopted | 2 | It asserts the blob's predicted offset, which the fix of [storage-6](bugs/storage-6.md) avoids | Zeroes the first sector of the batch that has the blob. Exit 0, and 1 on 785233b |

## Scripts that pass without reaching their trigger

| Script | Reason | Adapted copy |
| --- | --- | --- |
| runbook_read_error_counts_as_lost_range | The restarted server repairs its unreadable packs first | Deletes the other packs before that restart. Exit 0, and 1 on 785233b |
| input_manifest_tree_hangs_files | The head refuses its manifest of 1 MB | Has 4,000 root pointers. Exit 0 on c1402c4 |
| input_compare_memory_outside_pools | The head refuses the 8 MiB manifest of the second case. The first case applies | None |
