package main

var (
	usageScopeTest = testID{"test/security", "TestUsageIsLimitedToTheTokensScopes"}
	usageCountTest = testID{"internal/server/accounting", "TestOnlyCommittedBytesCountAndEachOnce"}
)

var _ = registerMutants([]mutant{
	{"access", "A token with several scopes has a version that old servers accept", testID{"internal/wire/security", "TestTokenWithSeveralScopesHasVersion2"}, []edit{
		{"wire/security/token.go", "return tokenPrefixVersion2", "return tokenPrefixVersion1"},
	}},
	{"access", "A server sends usage outside the token's scopes", usageScopeTest, []edit{
		{"server/usage.go", "scopes := session.principal.Scopes", "var scopes []string"},
	}},
	{"access", "HTTP sends usage outside the token's scopes", usageScopeTest, []edit{
		{"gateway/httpapi/usage.go", "query.Apply(all, x.Principal.Scopes,", "query.Apply(all, nil,"},
	}},
	{"access", "The audit log contains a token", testID{"internal/wire/audit", "TestTextStaysTextWithoutTokens"}, []edit{
		{"wire/audit/audit.go", "field[0], security.RedactTokens(field[1])", "security.RedactTokens(field[0]), field[1]"},
	}},
	{"access", "One host's refusals fill the audit log", testID{"internal/wire/audit", "TestFloodFromOneHostHidesNoOtherRecord"}, []edit{
		{"wire/audit/limiter.go", "count < maxRefusalsPerSource && ", ""},
	}},
	{"usage", "A log range is counted twice", usageCountTest, []edit{
		{"server/accounting/counter.go", "uncounted := c.tally.counted[log].Gaps(", "uncounted := rangeset.Set{}.Gaps("},
	}},
	{"usage", "Uncommitted writes are counted", usageCountTest, []edit{
		{"server/accounting/counter.go", "c.tally.counted[log].Gaps(rangeset.Range{End: logs.History.VisibleLength(log, logs.Watermark)})", "c.tally.counted[log].Gaps(rangeset.Range{End: 1 << 62})"},
	}},
})
