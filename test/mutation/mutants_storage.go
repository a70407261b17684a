package main

// Mutants of disk errors and recovery.
var _ = registerMutants([]mutant{
	{"R5", "A failed sync is retried", testID{"internal/storage", "TestFailedSegmentIsNeverWrittenAgain"}, []edit{
		{"base/filesystem/durable.go", "return file.Sync()", "if file.Sync() != nil { return file.Sync() }; return nil"},
	}},
	{"R5", "A file is written again after an error", testID{"internal/storage", "TestFailedSegmentIsNeverWrittenAgain"}, []edit{
		{"storage/logwriter/append.go", "open.isClosing, open.hasFailedWrite = true, true", "open.isWriting = false"},
		{"storage/logwriter/append.go", "w.withOwnerMutex(func() { w.finishClose(open) })", ""},
	}},
	{"R5", "A record is acknowledged from the file whose sync failed", nameScript("TestR5RecordIsAcknowledgedFromANewFileAfterOneSyncError"), []edit{
		{"base/filesystem/durable.go", "return file.Sync()", "_ = file.Sync(); return nil"},
	}},
	{"R5", "A failed write counts as durable", nameScript("TestR5SyncErrorEndsTheEpoch"), []edit{
		{"server/replication/writer.go", "if err == nil {\n\t\t\tr.state.FinishSync", "if true {\n\t\t\tr.state.FinishSync"},
	}},
	{"R5", "A member keeps serving after a write error", nameScript("TestR5SyncErrorEndsTheEpoch"), []edit{
		{"server/epoch/tracker.go", "t.SealThrough(projection.Epoch)", ""},
	}},

	{"R15", "Recovery stops at a damaged batch", testID{"internal/storage", "TestRecoveryScansPastDamage"}, []edit{
		{"storage/recover.go", "if found.Batch == nil {\n\t\t\tcontinue", "if !found.IsIntact {\n\t\t\tbreak"},
	}},
	{"R15", "A report ignores the recorded watermark", nameScript("TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog"), []edit{
		{"server/manager/report.go", "Watermark: state.RecordedWatermark", "Watermark: 0 * state.RecordedWatermark"},
	}},
	{"R15", "An idle chain does not record its watermark", nameScript("TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog"), []edit{
		{"server/replication/batcher/builder.go", "case step.isCommitRecordDue:", "case false:"},
	}},
	{"R15", "Another cluster's directory is accepted", testID{"internal/storage", "TestWrongDirectoriesAreRefused"}, []edit{
		{"storage/disk/identity.go", "found.ClusterID != s.config.ClusterID || ", ""},
	}},
	{"R15", "Another server's directory is accepted", testID{"internal/storage", "TestWrongDirectoriesAreRefused"}, []edit{
		{"storage/disk/identity.go", " || found.ServerName != s.config.ServerName", ""},
	}},
	{"R15", "Two processes may lock one directory", testID{"internal/base/filesystem", "TestImplementationsConform"}, []edit{
		{"base/filesystem/os.go", "unix.LOCK_EX", "unix.LOCK_SH"},
	}},
	{"R15", "An empty directory is formatted without the flag", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"storage/disk/identity.go", "if !formatEmpty {", "if false {"},
	}},
	{"R15", "A missing disk is declared lost automatically", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"storage/disk/identity.go", "return d.isNew && d.Path == known.Path", "return d.Path == known.Path"},
	}},
	{"R14", "Damage is proven during a write that fails", testID{"internal/storage", "TestDamageIsProvenOnlyAfterTheWritesInProgressHaveSucceeded"}, []edit{
		{"storage/disk/monitor.go", "return len(d.pendingWrites) == 0 ||", "return true ||"},
	}},
	{"R14", "An earlier write's success hides a failure", testID{"internal/storage", "TestWriteThatBeganBeforeAFailureRestoresNoProof"}, []edit{
		{"storage/disk/monitor.go", " && number > d.lastWriteAtFailure:", " && number > 0:"},
	}},
	{"R14", "A disk whose latest write failed proves damage", testID{"internal/storage", "TestDamageIsNotProvenOnADiskWhoseLatestWriteFailed"}, []edit{
		{"storage/disk/set.go", "return d.failureCount > 0 })", "return false })"},
	}},
})
