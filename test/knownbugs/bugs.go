// Package knownbugs lists the open bugs, each with a script that is expected to fail.
// With a bug's fix, remove its row, its script and its line in the README.
package knownbugs

type bug struct {
	id string
	// script names a file in scripts/, without ".py". It exits with 1 if it shows the bug,
	// with 0 if it does not, and with 2 or a traceback if its setup failed.
	script string
	// argument selects one case of a script that has several.
	argument string
	// isDeterministic means that the trigger has no race, so the script must exit with 1.
	isDeterministic bool
	// isSlow means that the script takes minutes, gigabytes or a build of its own, and runs only with -slow.
	isSlow bool
	// needs lists keys of requirementProbes, separated by spaces.
	needs string
	// unreproduced says why the bug has no script.
	unreproduced string
}

var openBugs = []bug{
	// Disks and repair
	{id: "K18", script: "storage_reserves_end_epoch_changes", isSlow: true, needs: "tmpfs"},
	{id: "found-31", script: "go_test_shows_open_bug", argument: "./test/rules TestServerWithAGapAndADamagedHeaderBesideAPartialPackCompletes", isDeterministic: true, isSlow: true},

	// Verification and declared losses
	{id: "repair-4", script: "go_test_shows_open_bug", argument: "./test/rules TestChunkWhoseRecordIsLostIsListed", isDeterministic: true, isSlow: true},
	{id: "repeat-1", script: "go_test_shows_open_bug", argument: "./client TestResumedCatRepeatsNoBlobWhoseCopyAppearsLongAfterIt", isDeterministic: true},

	// Registry, servers and upgrades
	{id: "record-7", script: "record_k8_rollback_halts_chain", isDeterministic: true},
	{id: "K8", script: "registry_rollback_revives_one_member_epoch"},

	// Availability
	{id: "epoch-2", script: "epoch_long_round_trips_stop_appends", isSlow: true, needs: "nft tc tun"},
	{id: "seal-2", script: "seal_long_round_trips_delay_appends", isSlow: true, needs: "nft tc tun"},
	{id: "downloads-1", script: "downloads_remove_head_on_slow_links", isSlow: true, needs: "nft tc"},
	{id: "history-1", script: "history_steady_load_keeps_slow_head", isSlow: true, needs: "nft tc"},
	{id: "ledger-1", script: "ledger_large_append_delays_others", isSlow: true, needs: "nft tc"},
	{id: "reply-1", script: "reply_new_key_blocked_by_provisional_seal"},
	{id: "names-2", script: "names_forwarded_key_stays_no_space", isSlow: true, needs: "tmpfs"},
	{id: "names-4", script: "names_frozen_slots_wait_for_registry"},
	{id: "record-11", script: "go_test_shows_open_bug", argument: "./test/rules TestChainServesIfTheRegistryFailsDuringAnOptionalChange", isDeterministic: true, isSlow: true},
	{id: "names-8", script: "names_small_objects_ignore_weight", isDeterministic: true},
	{id: "K11", script: "load_pause_of_all_servers", isSlow: true, needs: "cgroup"},
	{id: "K12", script: "load_surge_on_hard_log_disk", isSlow: true, needs: "loop fuse memory"},
	{id: "K20", script: "load_pause_with_saturated_processor", isSlow: true},
	{id: "backlog-1", unreproduced: "`taskset -c 0-3 chainstore scenario duplicates backlog` shows it on slow cores"},
	{id: "seed-7", script: "simulation_hard_disk_backlog", isDeterministic: true},

	// Clients and tools
	{id: "gateway-10", script: "gateway_aws_copy_without_response_exits_0", needs: "aws"},
	{id: "stream-5", script: "stream_s3fs_walk_of_paused_server_is_empty", isSlow: true, needs: "s3fs"},
	{id: "outage-1", unreproduced: "this is the cost of a bounded search, and TestAppendFindsTheOnlyChainThatReturns measures it"},
	{id: "instrument-10", script: "instrument_stopped_put_blocks_writer"},
	{id: "connector-1", script: "connector_unsynced_file_is_named_empty", needs: "loop"},
	{id: "zarr-1", script: "python_s3_resumed_writer_reads_zeros", isSlow: true, needs: "s3fs"},
	{id: "zarr-2", script: "python_s3_open_format2_array_reads_zeros", isSlow: true, needs: "s3fs"},
	{id: "zarr-3", script: "python_s3fs_listing_cache_hides_lost_chunks", isSlow: true, needs: "s3fs"},
	{id: "zarr-4", script: "python_zarr_mount_reads_lost_chunks_as_zeros", isSlow: true, needs: "s3fs fuse rclone"},
	{id: "rebuild-1", script: "operator_rebuild_lost_refused_after_restart", isSlow: true},
	{id: "unstarted-1", script: "ledger2_unstarted_chain_blocks_reads_without_registry", isSlow: true},
	{id: "pack-1", script: "mirror_flipped_pack_table_loses_whole_pack", isSlow: true},
	{id: "found-30", unreproduced: "the simulation accepts it, because the marks cannot prove more"},
	{id: "upload-7", script: "plain_use_succeeds_falsely", argument: "container", isDeterministic: true, needs: "overlay"},
	{id: "found-12", script: "plain_use_succeeds_falsely", argument: "merge", isDeterministic: true},
	{id: "instrument-15", script: "plain_use_succeeds_falsely", argument: "pipe", isDeterministic: true},
	{id: "public-4", script: "plain_use_succeeds_falsely", argument: "takeover", isDeterministic: true},
	{id: "interface-2", script: "plain_use_succeeds_falsely", argument: "presigned", isDeterministic: true},
	{id: "reply-3", script: "plain_use_succeeds_falsely", argument: "bucket", isSlow: true, needs: "s3fs"},
	{id: "interface-3", script: "interface_mount_names_partial_output", isSlow: true, needs: "s3fs fuse"},
	{id: "frames-2", script: "fixstreams_restore_strands_intact_frames_of_spool", isSlow: true},
	{id: "peak-1", unreproduced: "it was seen only on separate machines"},
}

// fixedBugs keep their scripts, which must exit with 0, because no faster test shows their effect.
var fixedBugs = []bug{
	{id: "offsite-1", script: "offsite_quota_ignores_uncopied_bytes", isSlow: true},
	{id: "fence-5", script: "fence_slow_registry_sync_blocks_epoch", isSlow: true, needs: "strace"},
	{id: "K25", script: "load_repair_with_small_log_disk", isSlow: true, needs: "loop fuse memory"},
}
