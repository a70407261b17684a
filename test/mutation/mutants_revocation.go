package main

var _ = registerMutants([]mutant{
	{"Access", "Compaction forgets a revocation", testID{"internal/format/cluster", "TestCompactionKeepsEveryRevocation"}, []edit{
		{"format/cluster/revocation.go", "slices.SortFunc(ids, bytes.Compare)", ""},
	}},
	{"Access", "An older server gets a map with revocation lists", testID{"internal/server", "TestSelectMapFor"}, []edit{
		{"server/clustermap.go", "max(mapFormat, 1) < m.SelectFormat()", "mapFormat < 0"},
	}},
})
