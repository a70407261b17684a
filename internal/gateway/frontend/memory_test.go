package frontend

import (
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestRepeatedUploadsLeaveMemoryForListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := admission.NewController(platform.System{}, 1)
		var leases []*MemoryLease
		newLease := func() *MemoryLease {
			lease := &MemoryLease{Controller: controller, Caller: admission.Caller{ID: admission.ClientID(len(leases))}}
			leases = append(leases, lease)
			return lease
		}
		for err := error(nil); err == nil; {
			err = newLease().reserveExcess(client.MaxBlobBytes)
		}
		for range 50 {
			testutil.RequireNoError(t, newLease().GrowTo(ListingBytes))
		}
		for _, lease := range leases {
			lease.Release()
		}
		if actual := controller.Excess.Status().UsedBytes + controller.Streams.Status().UsedBytes; actual != 0 {
			t.Errorf("used bytes after Release = %d, expected 0", actual)
		}
	})
}
