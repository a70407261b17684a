package security

// ReadSecretFile returns the content of path, unless every user of the host can access it.
func ReadSecretFile(path string) ([]byte, error) { return readPrivateKeyFile(path) }
