//go:build linux && long

package disk

import (
	"bytes"
	"errors"
	"fmt"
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
func (f *fixture) readPacks(server string) (packs [][]byte, err error) {
	paths := listFiles(f.t, f.Directory(), server, "archive-*/logs/*/*.pack")
	trimDisk := func(path string) []byte { return []byte(filepath.Base(filepath.Dir(path)) + filepath.Base(path)) }
	slices.SortFunc(paths, func(a, b string) int { return bytes.Compare(trimDisk(a), trimDisk(b)) })
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		packs = append(packs, data)
	}
	return packs, nil
}

func (f *fixture) comparePacks() error {
	expected, err := f.readPacks("server-0")
	if err != nil {
		return err
	}
	for _, server := range []string{"server-1", "server-2"} {
		actual, err := f.readPacks(server)
		if err != nil {
			return err
		}
		if len(actual) == 0 || !slices.EqualFunc(actual, expected, bytes.Equal) {
			return fmt.Errorf("the %d packs of %s differ from the %d of server-0", len(actual), server, len(expected))
		}
	}
	return nil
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
			// A pack that was complete but not in the catalog at the restart is written again, and then reclaimed.
			testutil.WaitUntil(t, "the members have identical packs", f.comparePacks)
		})
	}
}
