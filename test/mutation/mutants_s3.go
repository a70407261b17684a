package main

var (
	openS3Test   = testID{"test/s3", "TestOpenCluster"}
	secureS3Test = testID{"test/s3", "TestSecureCluster"}
)

var _ = registerMutants([]mutant{
	{"access", "An S3 access key needs no secret of its own", testID{"internal/wire/security", "TestS3CredentialsHaveOnlyTheirTokensRights"}, []edit{
		{"wire/security/s3.go", "computeHMAC(s3Key, accessKeyID)", `computeHMAC(s3Key, "")`},
	}},
	{"access", "The holder of a presigned URL adds a header", secureS3Test, []edit{
		{"gateway/s3api/signature.go", "name != payloadOption && !slices.Contains(signed, name)", "false"},
	}},
	{"access", "An S3 copy reads outside the token's scope", secureS3Test, []edit{
		{"gateway/s3api/copy.go", "x.checkObjectName(name))", "nil)"},
	}},
	{"access", "An append token writes the state of an S3 upload", secureS3Test, []edit{
		{"wire/access/access.go", "strings.HasPrefix(name, record.SystemDirectory) &&", "false &&"},
	}},
	{"R1", "An S3 body is stored despite a false checksum", openS3Test, []edit{
		{"gateway/s3api/checksums.go", `stated != "" && stated != c.Value`, `false && stated != c.Value`},
	}},
	{"P1", "A multipart object gets the digest of a replaced part", openS3Test, []edit{
		{"gateway/s3api/prehash.go", "|| !slices.EqualFunc(", "|| false && !slices.EqualFunc("},
	}},
	{"P1", "A plus sign in an S3 name is no space", openS3Test, []edit{
		{"gateway/s3api/names.go", "url.QueryUnescape(text)", "url.PathUnescape(text)"},
	}},
	{"P1", "An S3 name with a plus sign selects one of two objects", openS3Test, []edit{
		{"gateway/s3api/names.go", "literalName == name ||", "true ||"},
	}},
	{"access", "A signature for a name with a plus sign covers the name with a space", secureS3Test, []edit{
		{"gateway/s3api/signature.go", "frontend.EscapePath(x.path)", "frontend.EscapePath(x.Request.URL.Path)"},
	}},
	{"R1", "Every checksum in a presigned URL is ignored", openS3Test, []edit{
		{"gateway/s3api/checksums.go", " && x.options[checksumOptionPrefix+algorithm] == encodeSum(newHash())", ""},
	}},
	{"P1", "A redirection on s3fs-fuse locks its name with an empty object", openS3Test, []edit{
		{"gateway/s3api/objects.go", "&& x.isS3FSFuse()", "&& false"},
	}},
})
