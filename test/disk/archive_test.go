//go:build linux

package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func (f *fixture) readEpoch() uint64 {
	status, err := f.store.Status(f.t.Context())
	testutil.RequireNoError(f.t, err)
	return status.Chains[0].Epoch
}

// readPacks returns the content of a server's packs in log order.
func (f *fixture) readPacks(server string) (packs [][]byte) {
	paths := listFiles(f.t, f.Directory(), server, "archive-*/logs/*/*.pack")
	trimDisk := func(path string) []byte { return []byte(filepath.Base(filepath.Dir(path)) + filepath.Base(path)) }
	slices.SortFunc(paths, func(a, b string) int { return bytes.Compare(trimDisk(a), trimDisk(b)) })
	for _, path := range paths {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(f.t, err)
		packs = append(packs, data)
	}
	return packs
}

// Concurrent writers send several times the size of the log disks, with packs that fit on them and packs that do not.
func TestFullLogDiskSlowsAppendsAndMembersGetIdenticalPacks(t *testing.T) {
	for _, packSize := range []string{"8MiB", "4GiB"} {
		t.Run(packSize, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, "tmpfs", 3, localcluster.Config{Chains: 1, Disks: 1, ArchiveDisks: 2, ServerArguments: []string{"--pack-size", packSize}})
			expectedEpoch := f.readEpoch()
			const writerCount, blobCount = 16, 640
			f.receipts = make([]client.Receipt, blobCount)
			errs := make([]error, writerCount)
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					for number := writer; number < blobCount && errs[writer] == nil; number += writerCount {
						f.receipts[number], errs[writer] = f.store.Append(t.Context(), f.prefix, generateBlob(number))
					}
				})
			}
			writers.Wait()
			testutil.RequireNoError(t, errors.Join(errs...))
			if actual := f.readEpoch(); actual != expectedEpoch {
				t.Errorf("epoch = %d, expected %d", actual, expectedEpoch)
			}
			f.restartChain()
			waitUntilPacked(t, f.store)
			f.checkBlobs()
			expected := f.readPacks("server-0")
			for _, server := range []string{"server-1", "server-2"} {
				if actual := f.readPacks(server); len(actual) == 0 || !slices.EqualFunc(actual, expected, bytes.Equal) {
					t.Errorf("the %d packs of %s differ from the %d of server-0", len(actual), server, len(expected))
				}
			}
		})
	}
}
