package main

var _ = registerMutants([]mutant{
	{"P1", "A resumed upload reuses a blob by its checksum", testID{"client", "TestResumedUploadSendsOnlyChangedBlobs"}, []edit{
		{"../client/checkpoint.go", "recorded.computeTag(blob.Bytes) == recorded.tag", "checksum.Compute(blob.Bytes) == recorded.pointer.Checksum"},
	}},
	{"P1", "A resumed upload reuses a lost blob", testID{"test/cli", "TestResumption/lost_blob"}, []edit{
		{"../client/checkpoint.go", "isReadable || err != nil {", "isReadable || true {"},
	}},
	{"P1", "A resumed upload acknowledges an append whose receipt it has not recorded", testID{"client", "TestResumedUploadFindsBlobsWithoutReceipts"}, []edit{
		{"../client/checkpoint.go", "u.client.blobSequencer.CompareAndSwap(writer, nil)", "writer.finish(write.Request.Sequence)"},
	}},
	{"P1", "A temporary name counts as the marker", testID{"test/cli", "TestSync/false_marker_binds_no_name"}, []edit{
		{"ops/ingest/marker.go", "return !g.isTemporary(transfer.Entry{Path: entryPath}) ||", "return true ||"},
	}},
	{"P1", "Names are bound although no marker was listed", testID{"test/cli", "TestSync/false_marker_binds_no_name"}, []edit{
		{"ops/ingest/marker.go", "err == nil && !isMarkerListed", "false && !isMarkerListed"},
	}},
	{"P1", "An interrupted pipe ends like a complete one", testID{"internal/ops/transfer", "TestStreamFailsIfItsEndOvertakesTheCancellationOfASignal"}, []edit{
		{"ops/transfer/stream.go", "if len(signals) > 0 {", "if false {"},
	}},
	{"P1", "put takes the end of a pipe for the end of its content", testID{"test/cli", "TestCompleteness/pipe_needs_an_option"}, []edit{
		{"ops/transfer/completeness.go", "|| hasDefiniteEnd(input) {", "|| true {"},
	}},
	{"P1", "put names the output of a failed command", testID{"test/cli", "TestCompleteness/command"}, []edit{
		{"ops/transfer/completeness.go", "if err := r.command.Wait(); err != nil {", "if err := r.command.Wait(); false {"},
	}},
	{"P1", "put accepts fewer bytes than --size", testID{"test/cli", "TestCompleteness/size_and_digest"}, []edit{
		{"ops/transfer/completeness.go", "errors.Is(err, io.EOF) && r.readBytes < r.expectedBytes", "errors.Is(err, io.EOF) && false"},
	}},
	{"P1", "sync names settled files without an option", testID{"test/cli", "TestCompleteness/sync_needs_an_option"}, []edit{
		{"cli/sync.go", "!c.AssumeComplete &&", "false &&"},
	}},
	{"P1", "A resumed download is not verified", testID{"test/cli", "TestResumption/get"}, []edit{
		{"ops/transfer/partial.go", "isEqual || err != nil {", "isEqual || true {"},
	}},
	{"P1", "compare accepts a lost blob", testID{"test/cli", "TestResumption/lost_blob"}, []edit{
		{"../client/match.go", "if b.lostCount == 0 {", "if true {"},
	}},
	{"P1", "compare misses a change during its pass", testID{"test/cli", "TestSync/compare_sees_a_change"}, []edit{
		{"ops/ingest/compare.go", "err = r.checkUnchanged(ctx, compared,", "_ = r.checkUnchanged(ctx, compared,"},
	}},
	{"P1", "compare accepts an empty directory", testID{"test/cli", "TestSync/compare_refuses"}, []edit{
		{"ops/ingest/ingest.go", "if len(r.summary.Counts) == 0 {", "if false {"},
	}},
	{"P1", "A directory that cannot be listed is empty", testID{"test/cli", "TestSync/vanished_directory"}, []edit{
		{"ops/transfer/walk.go", "yield(Entry{Path: directory, Err: err, IsDirectory: true})", "_ = err"},
	}},
	{"P1", "sync stores a file before it has settled", testID{"test/cli", "TestSync/unsettled_file_waits"}, []edit{
		{"ops/ingest/follow.go", "remaining <= 0 || isStored", "true || isStored"},
	}},
	{"P1", "Names are bound while a file is open", testID{"test/cli", "TestSync/open_file_delays_every_name"}, []edit{
		{"ops/ingest/marker.go", "err = g.checkWriters(entry)", "_ = g.checkWriters(entry)"},
	}},
	{"P1", "The marker is stored before a late file", testID{"test/cli", "TestSync/late_change_delays_the_marker"}, []edit{
		{"ops/ingest/bind.go", "err == nil {\n\t\terr = s.checkUnchanged(", "err == nil {\n\t\t_ = s.checkUnchanged("},
	}},
	{"P1", "The marker is stored after a failure", testID{"test/cli", "TestSync/failure_withholds_the_marker"}, []edit{
		{"ops/ingest/bind.go", "if s.findProblem(StatusFailed) != nil {", "if false {"},
	}},
})
