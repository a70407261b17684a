package main

var _ = registerMutants([]mutant{
	{"P1", "sync names files without a list", testID{"test/cli", "TestRunIdentity/other_runs_are_refused"}, []edit{
		{"ops/ingest/bind.go", "s.claim(ctx, list)); err != nil", "s.claim(ctx, list)); false"},
	}},
	{"P1", "A list may omit a file of the previous one", testID{"test/cli", "TestNameHoldsOneRun"}, []edit{
		{"ops/ingest/claim.go", "return \"is missing or excluded\"", "return \"\""},
	}},
	{"P1", "A list may change a file of the previous one", testID{"test/cli", "TestNameHoldsOneRun"}, []edit{
		{"ops/ingest/claim.go", "case file.SHA256 != previous.SHA256:", "case file.SHA256 != previous.SHA256 && false:"},
	}},
	{"P1", "A run that has lost the race for a list continues", testID{"test/cli", "TestNameHoldsOneRun"}, []edit{
		{"ops/ingest/claim.go", "continue // A concurrent sync has taken the index.", "return nil"},
	}},
	{"P1", "A damaged copy counts as the stored list", testID{"test/cli", "TestAppendTokenKeepsRunsApart"}, []edit{
		{"ops/ingest/claim.go", " && client.SHA256(hash.Sum(nil)) == digest", ""},
	}},
	{"P1", "A run claims a NAME that has other objects", testID{"test/cli", "TestAppendTokenKeepsRunsApart"}, []edit{
		{"ops/ingest/claim.go", "if hasObjects {", "if hasObjects && false {"},
	}},
	{"P1", "A run claims a NAME in another run", testID{"test/cli", "TestRunIdentity/name_in_another_run"}, []edit{
		{"ops/ingest/claim.go", "parent != \".\"; parent", "false; parent"},
	}},
	{"P1", "An unreadable name counts as the list of another run", testID{"test/cli", "TestRunIdentity/lost_list"}, []edit{
		{"ops/ingest/claim.go", "runlist.FormatName(0))\n\t\tif err == nil {", "runlist.FormatName(0))\n\t\tif err == nil || errors.Is(err, client.ErrDataLost) {"},
	}},
	{"P1", "A list has a file that can get no name", testID{"test/cli", "TestRunIdentity/unstorable_file_is_not_listed"}, []edit{
		{"ops/ingest/listing.go", "CheckNewName(ctx, name); err != nil", "CheckNewName(ctx, name); false"},
	}},
	{"P1", "A refused run may create names", testID{"test/cli", "TestRunIdentity/subset_gets_no_marker"}, []edit{
		{"ops/ingest/claim.go", "s.checkNames(ctx, list.listFiles(), false)", "s.checkNames(ctx, list.listFiles(), true)"},
	}},
	{"P1", "sync without a marker ignores a list", testID{"test/cli", "TestRunIdentity/modes_exclude_each_other"}, []edit{
		{"ops/ingest/follow.go", "f.checkUploadWithoutMarker(f.ctx, name); err != nil", "f.checkUploadWithoutMarker(f.ctx, name); false"},
	}},
	{"P1", "A file is named with other bytes than its list has", testID{"test/cli", "TestRunIdentity/mapped_write_after_the_list"}, []edit{
		{"ops/ingest/bind.go", ", Digest: file.SHA256}", "}"},
	}},
	{"P1", "An upload ignores its expected SHA-256", testID{"test/cli", "TestCompleteness/size_and_digest"}, []edit{
		{"../client/upload.go", "u.expectedSHA256 != nil && *u.expectedSHA256 != u.summary.SHA256", "false"},
	}},
	{"P1", "A list is stored for a tree that has changed", testID{"test/cli", "TestRunIdentity/change_before_the_list"}, []edit{
		{"ops/ingest/listing.go", "return s.visitUnchanged(settledFiles, func(transfer.Entry) bool { return true })", "return nil"},
	}},
	{"P1", "A tree follows its path to another directory", testID{"test/cli", "TestReplacedRoot"}, []edit{
		{"ops/transfer/root.go", "parent := t.root\n", "parent, _ := openChild(nil, t.Root, true)\n"},
	}},
	{"P1", "sync gives up on a directory that is created anew", testID{"test/cli", "TestReplacedRoot/directory_without_files"}, []edit{
		{"ops/ingest/sync.go", "if !hasRun {", "if false {"},
	}},
	{"P1", "sync continues with the next run at its path", testID{"test/cli", "TestReplacedRoot/other_run_before_the_marker"}, []edit{
		{"ops/ingest/sync.go", "if !hasRun {", "if true {"},
	}},
	{"P1", "A tree omits a user's file with the name of a list", testID{"test/cli", "TestRunIdentity/file_named_like_a_list"}, []edit{
		{"ops/transfer/runlist.go", "return err == nil && string(start) == runlist.Magic", "return err == nil"},
	}},
	{"P1", "A backslash before a wildcard escapes it", testID{"test/cli", "TestSync/misread_rules"}, []edit{
		{"ops/ingest/pattern.go", "return strings.ContainsAny(token[1:], \"[]{}\")", "return strings.ContainsAny(token[1:], \"[]{}*\")"},
	}},
	{"P1", "A misread rule is accepted", testID{"test/cli", "TestSync/misread_rules"}, []edit{
		{"ops/ingest/audit.go", "case !r.hasMatched.Load():", "case false:"},
	}},
	{"P1", "A query of occupancy reveals a name", testID{"test/security", "TestOccupancyRevealsOneBitOfADirectory"}, []edit{
		{"server/tail/tail.go", "if list.Query.IsOccupancy && len(page.Entries) > 0 {", "if false {"},
	}},
})
