package main

var _ = registerMutants([]mutant{
	{"limits", "A waiting TLS reader keeps a large buffer", testID{"internal/base/platform", "TestReadsReturnEveryByteInBoundedMemory"}, []edit{
		{"base/platform/tls_records.go", "case len(input.Bytes) > smallInputBytes:", "case false:"},
	}},
	{"P5", "Each frame of a backlog takes its own write", testID{"internal/wire/transport", "TestFramesOfRunnableTasksShareAWrite"}, []edit{
		{"wire/transport/conn.go", "queuedBytes > 0 && queuedBytes < coalescedBytes", "false && queuedBytes < coalescedBytes"},
	}},
})
