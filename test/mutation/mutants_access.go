package main

var uploadTest = testID{"test/http", "TestUploadIsStoredAsSentOrRefused"}

var _ = registerMutants([]mutant{
	{"R1", "An HTTP body is stored despite a false digest", uploadTest, []edit{
		{"gateway/httpapi/digest.go", "!bytes.Equal(actual, stated.value)", "false && !bytes.Equal(actual, stated.value)"},
	}},
	{"R1", "An HTTP body without a length is stored as empty", uploadTest, []edit{
		{"gateway/frontend/upload.go", "x.Request.ContentLength == 0 &&", "false &&"},
	}},
	{"R1", "An HTTP write ignores its query", uploadTest, []edit{
		{"gateway/httpapi/routes.go", "accepted == nil && route.permission == access.Write", "false"},
	}},
	{"access", "An S3 error lacks the header of a configured origin", testID{"test/s3", "TestConfiguredOriginReadsErrors"}, []edit{
		{"gateway/s3api/errors.go", `"Access-Control-Allow-Origin", `, ""},
	}},
	{"access", "An expired token continues an HTTP transfer", testID{"internal/gateway/httpapi", "TestExpiryEndsRunningDownload"}, []edit{
		{"gateway/frontend/authorization.go", "CheckExpiry(time.Now())", "CheckExpiry(time.Time{})"},
	}},
	{"access", "An append token gets inline content", testID{"test/security", "TestAppendTokenRepeatsPutButReadsNoObject"}, []edit{
		{"format/manifest/withhold.go", "return withheld", "return m"},
	}},
})
