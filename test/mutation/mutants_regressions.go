package main

// Mutants that undo the fix of a bug in journal/bugs, for which no rule has one.
var _ = registerMutants([]mutant{
	{"P5", "Free space is counted in the size of a transfer", testID{"internal/base/filesystem", "TestSpaceIsCountedInFragments"}, []edit{
		{"base/filesystem/os.go", "uint64(status.Frsize)", "uint64(status.Bsize)"},
	}},
	{"P4", "The refusal of an object's blob is reported as ambiguous", testID{"client", "TestPutReportsAmbiguityOnlyOfItsManifest"}, []edit{
		{"../client/write.go", "isAmbiguous && !isObjectBlob", "isAmbiguous && (isObjectBlob || true)"},
	}},
	{"P1", "The checksum of a presigned upload's absent body is verified", openS3Test, []edit{
		{"gateway/s3api/checksums.go", "newHash != nil && x.options[checksumOptionPrefix+algorithm]", "false && x.options[checksumOptionPrefix+algorithm]"},
	}},
	{"P3", "A new name has a character that XML cannot hold", testID{"client", "TestNoncharacterIsRefusedOnlyInNewNames"}, []edit{
		{"../client/newname.go", "if !strings.ContainsAny(", "if true || !strings.ContainsAny("},
	}},
	{"P1", "A pinned client uses another cluster", testID{"client", "TestPinnedClientIgnoresEveryOtherCluster"}, []edit{
		{"../client/discovery.go", `t.pinnedClusterID == "" || clusterID == t.pinnedClusterID`, "true"},
	}},
	{"R16", "init replaces the first map without an option", testID{"test/admin", "TestBackupFromBeforeInitializationCannotResetTheCluster"}, []edit{
		{"cli/init.go", "!c.ReplaceFirstMap {", "false {"},
	}},
	{"Access", "An append token needs no scope", testID{"test/admin", "TestRevocationFailsWhileAServerIsSilent"}, []edit{
		{"cli/admin_token.go", "&& !c.AllNames {", "&& false {"},
	}},
})
