//go:build !unix

package resources

// readDescriptorLimit returns the number of handles that Windows allows each process.
func readDescriptorLimit() int { return 1 << 24 }
