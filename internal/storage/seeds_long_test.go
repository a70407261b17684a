//go:build long

package storage_test

const defaultSeedCount = 1000
