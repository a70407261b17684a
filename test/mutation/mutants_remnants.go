package main

var _ = registerMutants([]mutant{
	{"R15", "Damaged copies of a finally sealed log are not merged", nameScript("TestR15DamagedHeadersOfAFinallySealedLogAreMerged"), []edit{
		{"server/manager/proposal.go", "p.mergeRemnants()", ""},
	}},
	{"R11", "Damaged old content counts as a corrupt batch", testID{"internal/format/batch", "TestOnlyAHeaderOfThePositionCanBeCorrupt"}, []edit{
		{"format/batch/damage.go", "d.position != nil && ", "false && d.position != nil && "},
	}},
	{"R17", "A received pack that was unreadable once is forgotten", nameScript("TestR17ReceivedPackIsAdoptedAfterAReadError"), []edit{
		{"storage/restore/packreceive.go", "file.Disk.CheckRecoveryError(err)", ""},
	}},
	{"R17", "A received pack that the catalog refused is not marked", nameScript("TestR17UncatalogedPackKeepsOneDiskFailed"), []edit{
		{"storage/restore/packreceive.go", "file.Disk.MarkUncataloged()", ""},
	}},
	{"R16", "A server stays failed for an epoch that a rollback removed", testID{"internal/server/epoch", "TestAdoptionStopsFailingIfARollbackRemovesTheEpoch"}, []edit{
		{"server/epoch/catchup.go", "t.isAdoptionFailing.Store(false)", "_ = t"},
	}},
})
