package main

var _ = registerMutants([]mutant{
	{"R3", "An exclusive upload accepts an equal object of another call", testID{"client", "TestEqualUploadInTheSameClockTickIsNotNew"}, []edit{
		{"../client/upload.go", "!errors.Is(err, ErrWritten) || u.requiresNew {", "!errors.Is(err, ErrWritten) {"},
	}},
})
