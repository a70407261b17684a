package main

// Mutants of the direct streams between the members and the tail.
var _ = registerMutants([]mutant{
	{"R1", "One member's direct offset commits", nameScript("TestR1DirectCommitNeedsEveryMembersSync"), []edit{
		{"server/replication/direct.go", "slices.Min(d.durables)", "slices.Max(d.durables)"},
	}},
	{"R1", "The tail does not wait for the middle's direct offset", nameScript("TestR1DirectCommitNeedsEveryMembersSync"), []edit{
		{"server/replication/direct.go", "slices.Min(d.durables)", "slices.Min(d.durables[:1])"},
	}},
	{"R1", "A direct offset precedes the sync", nameScript("TestR1DirectCommitNeedsEveryMembersSync"), []edit{
		{"server/replication/replica.go", "\tr.writerSignal.Notify()\n}\n\n// runWriter", "\tr.writerSignal.Notify()\nif r.sender.conn != nil { sendOffset(r.sender.conn, protocol.TypeDurable, r.received) }\n}\n\n// runWriter"},
	}},
	{"R1", "A repairing member sends the watermark past the tail", nameScript("TestR1RepairingMemberSendsNoWatermarkPastTheTail"), []edit{
		{"server/replication/direct.go", " || tail != r.Projection.Tail()", ""},
	}},
	{"R1", "A striped batch is not verified", nameScript("TestR1DamagedPieceIsRefusedAndTheStreamResumes"), []edit{
		{"server/replication/upstream.go", "batch.Decode(", "batch.DecodeMetadata("},
	}},
	{"R12", "A member ignores the watermark in a batch", nameScript("TestR12MemberLearnsTheWatermarkFromABatch"), []edit{
		{"server/replication/upstream.go", "r.commitThrough(min(decoded.Watermark, r.progress.Durable))", ""},
	}},
	{"P5", "The head keeps to a silent direct stream", nameScript("TestP5BrokenDirectStreamIsBypassed"), []edit{
		{"server/replication/direct.go", "if r.progress.Watermark < dueOffset {", "if false {"},
	}},
	{"P5", "A direct watermark needs no direct offset of the middle", nameScript("TestP5MemberWithoutDirectStreamsDelaysNoCommit"), []edit{
		{"server/replication/direct.go", "min(r.progress.Watermark, r.receiver.findDurable())", "r.progress.Watermark"},
	}},
})
