package statuspage

import (
	"fmt"
	"html/template"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

// noValue stands for a zero or unknown quantity, which keeps the others prominent.
const noValue = "–"

var formatFunctions = template.FuncMap{
	"formatBytes":         formatBytes,
	"formatByteRate":      formatByteRate,
	"formatRate":          formatRate,
	"formatLatency":       formatLatency,
	"formatPercent":       formatPercent,
	"formatSeconds":       formatSeconds,
	"formatTime":          formatTime,
	"computeUsedFraction": computeUsedFraction,
}

func formatBytes(sizeBytes uint64) string { return humanize.Bytes(sizeBytes) }

func formatByteRate(bytesPerSecond float64) string {
	if bytesPerSecond == 0 {
		return noValue
	}
	return formatBytes(uint64(math.Ceil(bytesPerSecond))) + "/s"
}

func formatRate(perSecond float64) string { return humanize.Comma(int64(math.Ceil(perSecond))) }

func formatLatency(latency time.Duration) string {
	switch milliseconds := latency.Seconds() * 1000; {
	case latency == 0:
		return noValue
	case latency < 10*time.Millisecond:
		return fmt.Sprintf("%.1f ms", milliseconds)
	case latency < time.Second:
		return fmt.Sprintf("%.0f ms", milliseconds)
	}
	return fmt.Sprintf("%.1f s", latency.Seconds())
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", 100*fraction) }

func formatSeconds(seconds float64) string {
	switch {
	case seconds < 120:
		return fmt.Sprintf("%.0f s", max(seconds, 1))
	case seconds < 2*3600:
		return fmt.Sprintf("%.0f min", seconds/60)
	case seconds < 48*3600:
		return fmt.Sprintf("%.0f h", seconds/3600)
	}
	return fmt.Sprintf("%.0f days", seconds/(24*3600))
}

func formatTime(value time.Time) string { return value.UTC().Format(time.DateTime) + " UTC" }
