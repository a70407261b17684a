package main

var (
	copyOrderTest = testID{"internal/server/replication/batcher", "TestBatchesReachTheLogCompleteAndInOrder"}
	copySealTest  = testID{"internal/server/replication/batcher", "TestSealDuringCopiesFailsEachWriteOnce"}
)

// Mutants of the concurrent copies of the head's batches.
var _ = registerMutants([]mutant{
	{"R1", "A batch enters the log before its copy", copyOrderTest, []edit{
		{"server/replication/batcher/copy.go", " || !b.staged[0].isCopied", ""},
	}},
	{"R1", "Two tasks append batches at once", copyOrderTest, []edit{
		{"server/replication/batcher/copy.go", "mustAppend = !b.isAppending", "mustAppend = true"},
	}},
	{"P5", "A seal completes the writes of a batch that is being copied", copySealTest, []edit{
		{"server/replication/batcher/batcher.go", "len(b.window)-len(b.staged)", "len(b.window)"},
	}},
	{"P5", "A write whose copy outlasts the seal is never answered", copySealTest, []edit{
		{"server/replication/batcher/copy.go", "return next, b.hasFailedWrites", "return next, false"},
	}},
	{"R15", "The search for imitations precedes their copy", testID{"internal/format/batch", "TestPrepareCompletesThePrefixOfEveryBlock"}, []edit{
		{"format/batch/batch.go", "\t\tb.copyBlockPrefixes(payloadStart, item.Payload)\n", ""},
	}},
})
