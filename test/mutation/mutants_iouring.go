package main

var _ = registerMutants([]mutant{
	{"R1", "An append through io_uring is not synced", testID{"internal/base/filesystem", "TestWriteAndSyncLeavesNoDirtyPage"}, []edit{
		{"base/filesystem/os_direct.go", ", iouring.NewSync(descriptor)}", "}"},
	}},
	{"R1", "Recovery does not wait for the write of a killed process", testID{"internal/base/filesystem", "TestRecoveryWaitsForTheWritesOfAnEarlierProcess"}, []edit{
		{"base/filesystem/os_direct.go", "\t\twaitForEarlierProcesses(descriptor)\n", ""},
	}},
	{"R1", "A short write through io_uring counts as complete", testID{"internal/base/filesystem", "TestShortWriteIsAnError"}, []edit{
		{"base/filesystem/os_direct.go", " || err == nil && count < sizeBytes", " || count < 0"},
	}},
	{"R1", "An overwrite through io_uring is not synced", testID{"internal/base/filesystem", "TestWriteAndSyncLeavesNoDirtyPage"}, []edit{
		{"base/filesystem/os_direct.go", "offset, unix.RWF_DSYNC)}", "offset, 0)}"},
	}},
	{"R1", "A blocking overwrite is not synced", testID{"internal/base/filesystem", "TestWriteAndSyncLeavesNoDirtyPage"}, []edit{
		{"base/filesystem/os_direct.go", "offset, unix.RWF_DSYNC)\n", "offset, 0)\n"},
	}},
	{"R1", "A short blocking overwrite counts as complete", testID{"internal/base/filesystem", "TestShortWriteIsAnError"}, []edit{
		{"base/filesystem/os_direct.go", "isDone = count == sizeBytes", "isDone = count > 0"},
	}},
	{"R18", "The thread that submitted a write runs other tasks", testID{"internal/base/filesystem", "TestWriteAndSyncReturnsWhileOtherThreadsAreBlocked"}, []edit{
		{"base/iouring/operation_linux.go", "runtime.LockOSThread()", ""},
	}},
})
