package main

var _ = registerMutants([]mutant{
	{"Access", "Compaction forgets a revocation", testID{"internal/format/cluster", "TestCompactionKeepsEveryRevocation"}, []edit{
		{"format/cluster/revocation.go", "slices.SortFunc(ids, bytes.Compare)", ""},
	}},
	{"Access", "An older server gets a map with revocation lists", testID{"internal/server", "TestSelectMapFor"}, []edit{
		{"server/clustermap.go", "max(mapFormat, 1) < m.SelectFormat()", "mapFormat < 0"},
	}},
	{"Access", "A merged backup revives a retired key set", testID{"internal/ops/deployment", "TestMergedBackupRevivesNoRetiredKey"}, []edit{
		{"wire/security/authority.go", "keySets[0] = nil", "_ = keySets"},
	}},
})
