package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestWaitingReadersShareOneRateOfNotices(t *testing.T) {
	const duration = 4 * time.Second
	for _, readerCount := range []int{10, 1000} {
		var pacer noticePacer
		start := time.Unix(1000, 0)
		dueTimes := make([]time.Duration, readerCount)
		noticeCount := 0
		for now := time.Duration(0); now < duration; now = slices.Min(dueTimes) {
			dueTimes[slices.Index(dueTimes, now)] = now + max(lateNoticeInterval, pacer.recordNotice(start.Add(now)))
			noticeCount++
		}
		expected := min(readerCount*int(duration/lateNoticeInterval), int(duration/waitNoticeSpacing))
		if noticeCount < expected || noticeCount > expected+readerCount {
			t.Errorf("%d readers sent %d notices, expected %d and at most one more each", readerCount, noticeCount, expected)
		}
	}
}

func TestNoticeAnnouncesALongerInterval(t *testing.T) {
	server := startContentServer(t)
	pool := server.Admission.Requests.Small
	reservation, err := pool.Acquire(admission.Caller{}, pool.Status().LimitBytes, nil)
	testutil.RequireNoError(t, err)
	defer reservation.Release()
	// With an updateTime in the future, the debt does not decay.
	server.notices.mutex.Lock()
	server.notices.debt = time.Second
	server.notices.updateTime = time.Now().Add(time.Hour)
	server.notices.mutex.Unlock()

	client := NewClient(platform.System{}, platform.TCP{}, server.address, "")
	defer client.Disconnect()
	call := client.Start(protocol.TypeWrite, []byte("frame"), nil, platform.System{}.NewSignal())
	call.Wait(t.Context(), testTimeout)
	activity := call.MeasureActivity()
	if _, err := call.Finish(); protocol.AsError(err).Code != protocol.Overloaded {
		t.Errorf("error = %v, expected %v", err, protocol.Overloaded)
	}
	if actual := activity.NextNotice.Sub(activity.LastProgress); actual != time.Second {
		t.Errorf("the next notice is due after %v, expected 1s", actual)
	}
}
