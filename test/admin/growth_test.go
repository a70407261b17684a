//go:build linux && long

package admin_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func findReceiptChain(t *testing.T, file string) uint32 {
	t.Helper()
	name, err := record.ParseFileName(file)
	testutil.RequireNoError(t, err)
	return name.Chain
}

func TestAddedChainTakesLoadAndNamesKeepOneWinner(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	load := c.StartLoad()
	// This client keeps the first cluster map for as long as the servers let it.
	staleClient := c.NewClient(c.Directory.AdminTokenFile())
	_, err := staleClient.Append(t.Context(), "before", []byte("data"))
	testutil.RequireNoError(t, err)

	c.Config.HostCount = 6
	c.Init()
	for _, server := range c.Inventory.Servers[3:] {
		c.FormatAndRestart(server.Name)
	}
	c.WaitUntil(func() error {
		_, err := c.TryProgram("chainstore", "admin", "add-chain", "--dry-run", "h3", "h4", "h5")
		return err
	})
	expectText(t, c.Run("admin", "add-chain", "h3", "h4", "h5"), "chain 1 is new, with 3 copies")
	expectText(t, c.Run("admin", "add-chain", "h3", "h4", "h5"), "h3-s0 is already in chain 1")

	freshClient := c.NewClient(c.Directory.AdminTokenFile())
	var fileOnNewChain string
	for index := 0; fileOnNewChain == ""; index++ {
		receipt, err := freshClient.Append(t.Context(), fmt.Sprint("after/", index), []byte("data"), client.Pinned())
		testutil.RequireNoError(t, err)
		if findReceiptChain(t, receipt.File) == 1 {
			fileOnNewChain = receipt.File
		}
	}
	var listed []string
	for file, err := range staleClient.ListFiles(t.Context(), "after") {
		testutil.RequireNoError(t, err)
		listed = append(listed, file.Name)
	}
	if !slices.Contains(listed, fileOnNewChain) {
		t.Errorf("listing = %q, expected %q from the new chain", listed, fileOnNewChain)
	}

	for round := range 20 {
		var group sync.WaitGroup
		var failures [2]error
		for index, store := range []*client.Client{staleClient, freshClient} {
			group.Go(func() {
				_, failures[index] = store.PutObject(t.Context(), fmt.Sprint("race/", round), strings.NewReader(fmt.Sprint("content ", index)))
			})
		}
		group.Wait()
		if (failures[0] == nil) == (failures[1] == nil) || !errors.Is(errors.Join(failures[:]...), client.ErrWritten) {
			t.Fatalf("round %d: errors = %v, expected one success and one %v", round, failures, client.ErrWritten)
		}
	}
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
}

func TestFullChainPassesBlobsOnAndKeepsServing(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	load := c.StartLoad()
	appendKeyed := func(index int) client.Receipt {
		store := c.NewClient(c.Directory.AdminTokenFile())
		defer store.Close()
		receipt, err := store.Append(t.Context(), "keyed", fmt.Append(nil, "blob ", index), client.WithIdempotencyKey(fmt.Sprint(index)))
		testutil.RequireNoError(t, err)
		return receipt
	}
	const keyCount = 16
	var receipts []client.Receipt
	for index := range keyCount {
		receipts = append(receipts, appendKeyed(index))
	}

	// A disk is full below twice its reserve, and takes manifests down to half of it.
	// Each restart is also an epoch change, and the later ones are of a full chain.
	for _, server := range c.FetchClusterMap().Chains[0].Servers {
		status := c.WaitForStatus(server.Name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
		c.Run("admin", "drain", server.Name)
		c.Restart(server.Name, "--reserve", fmt.Sprint(status.Disks[0].AvailableBytes))
		c.Run("admin", "undrain", server.Name)
		c.WaitForStatus(server.Name, "full", func(s protocol.ServerStatus) bool { return s.IsFull })
	}
	load.WaitForProgress()

	for index := range keyCount {
		receipt, err := c.Client.Append(t.Context(), fmt.Sprint("plain/", index), []byte("data"))
		testutil.RequireNoError(t, err)
		keyed := appendKeyed(keyCount + index)
		if findReceiptChain(t, receipt.File) != 1 || findReceiptChain(t, keyed.File) != 1 {
			t.Errorf("receipts = %+v and %+v, expected both from chain 1", receipt, keyed)
		}
		receipts = append(receipts, keyed)

		name := fmt.Sprint("objects/", index)
		expected := strings.Repeat("ACGT", 1<<index)
		_, err = c.Client.PutObject(t.Context(), name, strings.NewReader(expected))
		testutil.RequireNoError(t, err)
		object, err := c.Client.OpenObject(t.Context(), name)
		testutil.RequireNoError(t, err)
		var actual strings.Builder
		testutil.RequireNoError(t, object.WriteRange(t.Context(), &actual, 0, object.Size))
		if actual.String() != expected {
			t.Errorf("object %s has %d bytes that differ from the %d stored", name, actual.Len(), len(expected))
		}
	}
	for index, expected := range receipts {
		if actual := appendKeyed(index); actual.File != expected.File || actual.Offset != expected.Offset {
			t.Errorf("key %d: receipt = %+v, expected %+v", index, actual, expected)
		}
		_, err := c.Client.ReadReceipt(t.Context(), expected)
		testutil.RequireNoError(t, err)
	}
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
}
