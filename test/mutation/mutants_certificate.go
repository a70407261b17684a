package main

var _ = registerMutants([]mutant{
	{"P5", "A server with an expired certificate stays in its chain", testID{"test/security", "TestChainGoesOnWithoutAServerWhoseCertificateIsUnusable"}, []edit{
		{"base/platform/tls.go", "keyPair.Leaf.Verify(options); err != nil", "keyPair.Leaf.Verify(options); false"},
	}},
	{"P5", "A peer's new certificate is not verified", testID{"internal/server/manager", "TestPeerVerifiesEachNewCertificate"}, []edit{
		{"server/manager/certificate.go", "if platform.IsCertificateError(err) {", "if false {"},
	}},
})
