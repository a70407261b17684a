package main

var _ = registerMutants([]mutant{
	{"access", "Two TLS records have the same nonce", testID{"internal/base/platform", "TestReaderDecryptsTheRecordsOfOpenSSL"}, []edit{
		{"base/platform/tls_key.go", "\tk.sequence++\n", ""},
	}},
	{"access", "A reader skips a forged TLS record", testID{"internal/base/platform", "TestReaderReturnsNothingFromAChangedRecordOn"}, []edit{
		{"base/platform/tls_reader.go", "\t\tr.err = err\n", ""},
	}},
	{"limits", "A waiting TLS reader keeps a large buffer", testID{"internal/base/platform", "TestRecordsCarryEveryByteInBoundedMemory"}, []edit{
		{"base/platform/tls_reader.go", "case len(r.input.Bytes) > smallInputBytes:", "case false:"},
	}},
	{"P5", "Each frame of a backlog takes its own write", testID{"internal/wire/transport", "TestFramesOfRunnableTasksShareAWrite"}, []edit{
		{"wire/transport/conn.go", "queuedBytes > 0 && queuedBytes < coalescedBytes", "false && queuedBytes < coalescedBytes"},
	}},
})
