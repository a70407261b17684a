package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestParseBandwidthLimit(t *testing.T) {
	mondayNoon := time.Date(2024, 1, 1, 12, 0, 0, 0, time.Local)
	for text, expected := range map[string]rate.Limit{
		"10": 10 << 10, "100B": 100, "1.5M": 3 << 19, "1Gi": 1 << 30, " 2MiB ": 2 << 20, "off": rate.Inf, "0": rate.Inf, "1M:off": 1 << 20,
		"08:00,512k 12:00,10M 18:00,off": 10 << 20, "13:00,1M;23:00,2M": 2 << 20, "Tue-00:00,1M Friday-17:00,3M": 3 << 20, "mon-11:59,4M 12:01,off": 4 << 20,
	} {
		limit, err := ParseBandwidthLimit(text)
		testutil.RequireNoError(t, err)
		if actual := limit.selectRate(mondayNoon); actual != expected {
			t.Errorf("rate of %q = %v, expected %v", text, actual, expected)
		}
	}
	for _, text := range []string{"", ";", "-1", "1,5M", "10 M", "10Mbit", "10MB", "1M:x", "24:00,1M", "Mo-08:00,1M", "08:00,", "08:00,1M 2M"} {
		if _, err := ParseBandwidthLimit(text); err == nil {
			t.Errorf("%q is accepted, expected an error", text)
		}
	}
}

func TestBandwidthLimitPacesBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, err := ParseBandwidthLimit("1M")
		testutil.RequireNoError(t, err)
		start := time.Now()
		testutil.RequireNoError(t, limit.waitToSend(t.Context(), 8<<20))
		if actual := time.Since(start); actual < 7750*time.Millisecond || actual > 8*time.Second {
			t.Errorf("delay = %v, expected 8 s less at most one quantum", actual)
		}
	})
}
