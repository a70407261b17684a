package main

var _ = registerMutants([]mutant{
	{"quota", "A head ignores the quotas", testID{"internal/server/head", "TestHandleDecidesEachWrite"}, []edit{
		{"server/head/head.go", "refusal := h.chargeQuotas(w); refusal != nil", "refusal := h.chargeQuotas(w); false"},
	}},
	{"quota", "A quota refuses the redirect of a stored blob", testID{"internal/server/head", "TestHandleDecidesEachWrite"}, []edit{
		{"server/head/head.go", "if w.Kind == record.KindRedirect {\n\t\treturn nil", "if false {\n\t\treturn nil"},
	}},
	{"quota", "A quota counts one chain", testID{"internal/server/quota", "TestSizeLimitHoldsAcrossChainsWithinItsOvershoot"}, []edit{
		{"server/quota/account.go", "return a.local.Bytes + a.remoteBytes", "return a.local.Bytes"},
	}},
	{"quota", "A lower bound replaces an exact count", testID{"internal/server/quota", "TestUnknownUsageKeepsItsLastValue"}, []edit{
		{"server/quota/account.go", "if later.IsLowerBound {", "if false {"},
	}},
	{"quota", "Each chain admits the whole rate", testID{"internal/server/quota", "TestRateIsSharedByTheBusyChains"}, []edit{
		{"server/quota/account.go", "return limit * demand / (demand + a.remoteDemand)", "return limit"},
	}},
})
