package main

var _ = registerMutants([]mutant{
	{"P1", "An equal checksum counts as an equal object", testID{"client", "TestMatchObjectTellsEqualChecksumsApart"}, []edit{
		{"../client/repeat.go", "|| actual.SHA256 == object.SHA256", "|| true"},
	}},
	{"P1", "An object without a SHA-256 is compared by checksum", testID{"client", "TestMatchObjectTellsEqualChecksumsApart"}, []edit{
		{"../client/repeat.go", "return actual.SHA256 == SHA256(stored.Sum(nil)), nil", "return true, nil"},
	}},
	{"P1", "A read trusts the stated SHA-256", testID{"client", "TestWholeReadVerifiesStatedSHA256"}, []edit{
		{"../client/object.go", "case needsHash && hasher", "case false && hasher"},
	}},
	{"P2", "An old object's blobs are a stream", testID{"client", "TestVersion1BlobsAreNotAStream"}, []edit{
		{"../client/objectblobs.go", "case object.hasBlobsUnderName():", "case object == nil:"},
	}},
	{"P3", "A file with an append and an object's blobs is not listed", testID{"client", "TestVersion1BlobsAreNotAStream"}, []edit{
		{"../client/objectblobs.go", "objectBytes[file.Name] == uint64(file.Size)", "objectBytes[file.Name] > 0"},
	}},
})
