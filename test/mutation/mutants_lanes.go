package main

func nameReplicationTest(name string) testID { return testID{"internal/server/replication", name} }

// Mutants of the lanes between neighbors.
var _ = registerMutants([]mutant{
	{"R1", "The piece that completes a batch is relayed unverified", nameReplicationTest("TestUnfinishedBatchIsResentOnANewStream"), []edit{
		{"server/replication/link/receiver.go", "if isComplete {", "if isComplete { r.handler.RelayPiece(r, piece)"},
	}},
	{"R1", "A piece's blocks count as valid without a check", testID{"internal/format/batch", "TestPiecewiseVerificationFindsEveryDamagedByte"}, []edit{
		{"format/batch/verify.go", "block.End > piece.End || !b.isBlockValid(entry, blockIndex)", "block.End > piece.End"},
	}},
	{"R1", "A piece overwrites blocks that were verified", nameReplicationTest("TestOverlappingPieceEndsTheStream"), []edit{
		{"server/replication/link/receiver.go", "slices.ContainsFunc(pending.claimed, claim.Overlaps)", "false && slices.ContainsFunc(pending.claimed, claim.Overlaps)"},
	}},
	{"R1", "Relayed pieces outlast the stream that brought them", nameReplicationTest("TestUnfinishedBatchIsResentOnANewStream"), []edit{
		{"server/replication/link/sender.go", "if len(s.relayed) > 0 {", "if false {"},
	}},
	{"P5", "A new stream lacks the pieces that the old one had relayed", nameReplicationTest("TestSuccessorThatReconnectsInMidBatchGetsAllOfIt"), []edit{
		{"server/replication/link/sender.go", "s.relayed = nil", ""},
	}},
	{"P5", "The end of a lane leaves its stream open", nameReplicationTest("TestUnfinishedBatchIsResentOnANewStream"), []edit{
		{"server/replication/link/receiver.go", "r.end(r.receiveFrames(conn))", "r.receiveFrames(conn)"},
	}},
	{"P5", "An unused lane ends its stream", nameReplicationTest("TestUnusedLaneEndsNoStream"), []edit{
		{"server/replication/link/receiver.go", "conn.WaitForFrame() == nil", "true"},
	}},
})
