package statuspage

import (
	"fmt"
	"html/template"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/internal/monitoring/health"
	"github.com/rivenmoor/chainstore/internal/monitoring/usagequery"
)

// noValue stands for a zero quantity, which keeps the others prominent.
const noValue = "–"

var formatFunctions = template.FuncMap{
	"formatBytes":         formatBytes,
	"formatByteRate":      formatByteRate,
	"formatRate":          formatRate,
	"formatLatency":       formatLatency,
	"formatPercent":       formatPercent,
	"formatSeconds":       health.FormatSeconds,
	"formatSymbol":        formatSymbol,
	"formatUsageBytes":    usagequery.FormatBytes,
	"formatSilence":       usagequery.FormatSilence,
	"formatTime":          formatTime,
	"computeUsedFraction": health.ComputeUsedFraction,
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
	milliseconds := latency.Seconds() * 1000
	switch {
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

// formatSymbol tells the severities apart without color.
func formatSymbol(severity health.Severity) string {
	return [...]string{"✓", "↻", "!", "✕"}[severity]
}

func formatTime(value time.Time) string { return value.UTC().Format(time.DateTime) + " UTC" }
