package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// addQuota omits a limit that is not set, so that no ratio divides by zero.
func (s scrape) addQuota(quota protocol.QuotaStatus) {
	add := func(name, help string, valueType prometheus.ValueType, value uint64) {
		s.output <- prometheus.MustNewConstMetric(s.describeMetric(name, help, "prefix"), valueType, float64(value), quota.Name)
	}
	add("quota_used_bytes", "Bytes of a prefix with a quota on all chains, as this head knows them.", prometheus.GaugeValue, quota.UsedBytes)
	if quota.Bytes > 0 {
		add("quota_limit_bytes", "Size limit of the prefix.", prometheus.GaugeValue, quota.Bytes)
		add("quota_refusals_total", "Writes that the size limit refused.", prometheus.CounterValue, quota.SizeRefusalCount)
	}
	if quota.BytesPerSecond > 0 {
		add("quota_delays_total", "Attempts that the rate limit told to retry later.", prometheus.CounterValue, quota.RateRefusalCount)
	}
}
