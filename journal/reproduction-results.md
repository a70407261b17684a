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

## After the structural fixes

128 of the 140 external scripts passed unchanged. The others:

| Scripts | Result |
| --- | --- |
| `gateway_reserved_directory_without_admin`, `upgrade_keep_tokens_ignored` | They create an `append` token without a scope. Copies with `--all-names` pass |
| `upgrade_restart_accepts_revoked_token` | `revoke` now exits with 11 while a server is silent. A copy that requires that passes |
| `instrument_filter_misreads_range` | Its listing now shows `.sync-run`. A copy that expects that passes |
| `runbook_waive_proof_does_not_restore_listings` | It expects a lost name to become absent, but a name that a catalog knows now stays `data_lost`. A copy with the new answers found [late-3](bugs/late-3.md) |
| `record_k8_rollback_halts_chain` | It restores the registry by a copy, which now waits for a rebuild. The project's own script imitates a snapshot |
| `upgrade_full_chain_fails_old_clients`, `upgrade_old_server_accepts_revoked_token` | They run servers from before 2f5e6884, which are refused |
| `public_downloads_starve_uploads` | Showed its bug, which [was fixed later](download-memory.md) |
| `instrument_watch_drops_settled_versions`, `runbook_verify_misses_lost_epoch`, `storage_embedded_batch_is_adopted` | Their setup fails, as on 2f5e6884 |

## On the last product code, 25c85664

A model ran all scripts once, on 8 cores that they shared with a full CI run: the machine's load was about 140 on 32 cores. None showed a new loss or wrong answer.

125 of the 140 external scripts passed unchanged, and 9 of the 10 for earlier bugs. Each of the other 16 has an outdated setup or expectation, and its adapted copy exits with 0.
The copies marked * also ran on 785233b, where they show their bugs.

| Script | Exit | Reason | Adapted copy |
| --- | --- | --- | --- |
| `gateway_reserved_directory_without_admin`, `upgrade_keep_tokens_ignored`, `token_lifecycle` | 2, 2, 1 | An `append` token needs a scope | Passes `--all-names` |
| `upgrade_restart_accepts_revoked_token` | 2 | `revoke` exits with 11 while a server is silent | Requires that, and the server's name in the error |
| `instrument_filter_misreads_range` | 1 | The listing has `.sync-run` | Expects exactly that object as well |
| `instrument_watch_drops_settled_versions` | 2 | `compare` refuses derived names | Passes `--accept-derived-names` |
| `gateway_fsspec_directory_as_file`, `gateway_fsspec_ls_encoded_names` | 2 | The module moved into the Python package | Follows the changelog: the import, `CHAINSTORE_URL`, and `glob` for a pattern |
| `runbook_verify_misses_lost_epoch` * | 2 | It waits for a final seal, which needs a waiver | Waits for the spares and 10 s more |
| `runbook_waive_proof_does_not_restore_listings` | 1 | A name that a catalog knows stays `data_lost` | Expects 14 for that name and for `cat`. `ls`, `cat --allow-incomplete` and a new name must work |
| `storage_embedded_batch_is_adopted` * | 2 | The blob is not at its predicted offset | Zeroes the first sector of the batch that has it |
| `storage_smaller_segment_size_false_data_lost` * | 2 | It assumes one segment for 40 MB, and finds four | Damages a blob over 14 MB into its segment, with `--segment-size 2MiB` |
| `storage_restored_segment_has_no_index` * | 2 | Its second case assumes one segment for 2 MB, and finds two. The first passed | Appends 2 MB first, and selects the segment that has all 20 blobs |
| `record_k8_rollback_halts_chain` | 1 | The copied registry refuses to resume, so both requests get `unavailable` | Rebuilds the registry, as its log says. That is weaker, since an operator acts. With a snapshot, [record-7](bugs/record-7.md) still shows |
| `upgrade_full_chain_fails_old_clients`, `upgrade_old_server_accepts_revoked_token` | 2 | Servers from before 2f5e6884 are refused | Upgrades from 2f5e6884. That checks the supported upgrade, not the original trigger |

The three [scripts that miss their trigger](#scripts-that-pass-without-reaching-their-trigger) were not adapted again.

### The known bugs, with `-slow`

The test passed in 576 s, and skipped nothing for a missing requirement. No deterministic bug has disappeared, so no row was removed.

| Result | Bugs |
| --- | --- |
| Showed | 34 of the 37 scripts of open bugs, among them every deterministic one |
| Showed only in a second run | names-2: 0, then 1 of 96 keys failed. fence-5: an append after 12.1 s, then none in 60 s |
| Did not show in two runs | K20: the slowest appends took 12.4 and 11.3 s. [Most of its runs do not](bugs/K20.md), so it stays open |
| No script | reclaim-1, outage-1 |
| Fixed, and did not show | K25: the slowest append took 52 ms without repair and 122 ms with it, and none failed |

In fence-5's second run, the reads of the registry timed out, but no node logged that it had no leader. So a lost leader may not be its only cause.
The machine's load contributes to the figures of the load scripts: the slowest appends took 84 s in K11, where 2,724 failed, and 70 s in K12.
