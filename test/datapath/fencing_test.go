package datapath

import (
	"fmt"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func countWedges(t *testing.T, store *client.Client) map[string]uint64 {
	t.Helper()
	status, err := store.Status(t.Context())
	testutil.RequireNoError(t, err)
	counts := map[string]uint64{}
	for _, server := range status.Servers {
		counts[server.Name] = server.Counters.Wedges
	}
	return counts
}

func TestFencing(t *testing.T) {
	cluster := startCluster(t, 1)
	store := clustertest.OpenClient(t, cluster.ClientConfig())
	mistaken := clustertest.OpenClient(t, cluster.ClientConfig())
	expected := []byte("ACGT")

	// A restart forces a new epoch, so that the older one below is real.
	older := getProjection(t, store)
	testutil.RequireNoError(t, cluster.Restart(older.Members[1].Name))
	testutil.WaitUntilTrue(t, "the epoch changes", func() bool { return getProjection(t, store).Epoch > older.Epoch })
	testutil.RequireNoError(t, cluster.WaitUntilHealthy(t.Context()))
	receipt := appendBlob(t, store, "fencing", expected)
	reservation, err := store.Reserve(t.Context(), "fencing", 1)
	testutil.RequireNoError(t, err)
	current := getProjection(t, store)

	checkRefused := func(t *testing.T, epoch uint64) {
		for _, member := range current.Members {
			direct := mistaken.Direct(member.Address, epoch)
			target := fmt.Sprintf(" on %s in epoch %d", member.Name, epoch)
			_, err := direct.Append(t.Context(), "fencing", expected)
			checkError(t, "append"+target, err, client.ErrWrongEpoch)
			_, err = direct.Write(t.Context(), reservation.File, reservation.Offset, []byte{1})
			checkError(t, "write"+target, err, client.ErrWrongEpoch)
			_, err = direct.Read(t.Context(), receipt.File, receipt.Offset, receipt.Length)
			checkError(t, "read"+target, err, client.ErrWrongEpoch)
			_, err = direct.FileSize(t.Context(), receipt.File)
			checkError(t, "size"+target, err, client.ErrWrongEpoch)
		}
		checkError(t, "read the refused write", store.CheckRange(t.Context(), reservation.File, reservation.Offset, 1), client.ErrUnwritten)
	}

	t.Run("an older epoch is refused without a wedge", func(t *testing.T) {
		before := countWedges(t, store)
		checkRefused(t, older.Epoch)
		checkRefused(t, 0)
		for name, actual := range countWedges(t, store) {
			if actual != before[name] {
				t.Errorf("wedges of %s = %d, expected %d", name, actual, before[name])
			}
		}
	})

	t.Run("a newer epoch wedges the server without stalling the chain", func(t *testing.T) {
		before := countWedges(t, store)
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() {
			for range 100 {
				checkRefused(t, current.Epoch+1)
			}
		})
		// These views never retry, so each request in the current epoch must succeed.
		head, tail := store.Direct(current.Head().Address, current.Epoch), store.Direct(current.Tail().Address, current.Epoch)
		for range 100 {
			receipt := appendBlob(t, head, "fencing", expected)
			checkRead(t, tail, receipt.File, receipt.Offset, expected)
		}
		group.Wait()
		after := countWedges(t, store)
		for _, member := range current.Members {
			if after[member.Name] <= before[member.Name] {
				t.Errorf("wedges of %s = %d, expected more than %d", member.Name, after[member.Name], before[member.Name])
			}
		}
		if actual := getProjection(t, store); actual.Epoch != current.Epoch {
			t.Errorf("epoch = %d (%s), expected %d", actual.Epoch, actual.Reason, current.Epoch)
		}
	})
}
