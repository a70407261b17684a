package transfer

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/chainstore/client"
)

const (
	minutesPerDay = 24 * 60
	// bandwidthQuantumBytes are granted at once, so that a new rate takes effect within a blob.
	bandwidthQuantumBytes = 256 << 10
)

var (
	ratePattern     = regexp.MustCompile(`(?i)^([0-9]{1,12}(?:\.[0-9]+)?)(b|[kmgt](?:ib?)?|)$`)
	slotTimePattern = regexp.MustCompile(`^(?:([A-Za-z]+)-)?([01]?[0-9]|2[0-3]):([0-5][0-9])$`)
)

// BandwidthLimit limits the upload rate by a weekly timetable in local time. It is safe for concurrent use.
type BandwidthLimit struct {
	// slots are sorted and not empty.
	slots   []bandwidthSlot
	limiter *rate.Limiter
	// turn serializes waiters, so that each blob leaves as soon as its own bytes are granted.
	turn *semaphore.Weighted
}

type bandwidthSlot struct {
	// startMinute counts from Sunday 00:00.
	startMinute    int
	bytesPerSecond rate.Limit
}

// ParseBandwidthLimit parses the syntax of rclone's --bwlimit: one rate such as 10M, or
// a timetable such as "Mon-08:00,512K 18:00,off". A rate without a unit is in KiB/s.
func ParseBandwidthLimit(text string) (*BandwidthLimit, error) {
	limit := &BandwidthLimit{limiter: rate.NewLimiter(rate.Inf, bandwidthQuantumBytes), turn: semaphore.NewWeighted(1)}
	fields := strings.Fields(strings.ReplaceAll(text, ";", " "))
	if len(fields) <= 1 && !strings.Contains(text, ",") {
		fields = []string{"00:00," + strings.TrimSpace(text)}
	}
	for _, field := range fields {
		slots, err := parseBandwidthSlots(field)
		if err != nil {
			return nil, err
		}
		limit.slots = append(limit.slots, slots...)
	}
	slices.SortStableFunc(limit.slots, func(a, b bandwidthSlot) int { return cmp.Compare(a.startMinute, b.startMinute) })
	return limit, nil
}

// parseBandwidthSlots returns one slot for each weekday to which field applies.
func parseBandwidthSlots(field string) (slots []bandwidthSlot, err error) {
	timeText, rateText, _ := strings.Cut(field, ",")
	match := slotTimePattern.FindStringSubmatch(timeText)
	if match == nil {
		return nil, fmt.Errorf("%q is neither a rate such as 1.5M nor a timetable entry such as 08:00,512K or Mon-08:00,512K", field)
	}
	// In UPLOAD:DOWNLOAD, only the first rate applies.
	rateText, downloadText, hasDownload := strings.Cut(rateText, ":")
	if _, err := parseRate(downloadText); hasDownload && err != nil {
		return nil, err
	}
	bytesPerSecond, err := parseRate(rateText)
	if err != nil {
		return nil, err
	}
	hour, _ := strconv.Atoi(match[2])
	minute, _ := strconv.Atoi(match[3])
	for day := range time.Weekday(7) {
		if match[1] == "" || strings.EqualFold(match[1], day.String()) || strings.EqualFold(match[1], day.String()[:3]) {
			slots = append(slots, bandwidthSlot{int(day)*minutesPerDay + hour*60 + minute, bytesPerSecond})
		}
	}
	if slots == nil {
		return nil, fmt.Errorf("%q is not a weekday such as Mon or Monday", match[1])
	}
	return slots, nil
}

func parseRate(text string) (rate.Limit, error) {
	if strings.EqualFold(text, "off") {
		return rate.Inf, nil
	}
	match := ratePattern.FindStringSubmatch(text)
	if match == nil {
		return 0, fmt.Errorf("rate is %q, expected off, or bytes per second with the binary unit B, K, M, G or T, such as 10M", text)
	}
	number, _ := strconv.ParseFloat(match[1], 64)
	if number == 0 {
		return rate.Inf, nil
	}
	unit := strings.ToLower(match[2] + "k")[:1]
	return rate.Limit(number * float64(int64(1)<<(10*strings.Index("bkmgt", unit)))), nil
}

// selectRate returns the rate of the last slot that has started, which may be last week's.
func (b *BandwidthLimit) selectRate(now time.Time) rate.Limit {
	minute := int(now.Weekday())*minutesPerDay + now.Hour()*60 + now.Minute()
	current := b.slots[len(b.slots)-1]
	for _, slot := range b.slots {
		if slot.startMinute <= minute {
			current = slot
		}
	}
	return current.bytesPerSecond
}

func (b *BandwidthLimit) waitToSend(ctx context.Context, sizeBytes int) error {
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.turn.Release(1)
	for ; sizeBytes > 0; sizeBytes -= bandwidthQuantumBytes {
		b.limiter.SetLimit(b.selectRate(time.Now()))
		if err := b.limiter.WaitN(ctx, min(sizeBytes, bandwidthQuantumBytes)); err != nil {
			return err
		}
	}
	return nil
}

// listPutOptions limits an upload's buffer to its share of the memory, and to one second of a limited bandwidth.
// Its blobs, each of which is sent at the link's full speed, shrink accordingly.
func (c *Copier) listPutOptions() []client.PutOption {
	if c.Bandwidth == nil {
		return []client.PutOption{client.BufferBytes(c.selectBufferBytes())}
	}
	bufferBytes := min(c.selectBufferBytes(), int(min(c.Bandwidth.selectRate(time.Now()), budgetBytes)))
	return []client.PutOption{client.WithRateLimit(c.Bandwidth.waitToSend), client.BufferBytes(bufferBytes)}
}
