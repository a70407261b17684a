package cluster

import (
	"fmt"
	"slices"
	"strings"
)

// These limits bound the size of the map, and of the reports that heads exchange.
const (
	MaxQuotaCount       = 1000
	MaxQuotaPrefixBytes = 128
)

// Quota limits the writes to a top-level prefix or an instrument, on all chains together. Zero is no limit.
type Quota struct {
	// Name has one or two segments.
	Name           string `json:"name"`
	Bytes          uint64 `json:"bytes,omitempty"`
	BytesPerSecond uint64 `json:"bytes_per_s,omitempty"`
}

func (m *Map) searchQuota(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(m.Quotas, name, func(quota Quota, name string) int { return strings.Compare(quota.Name, name) })
}

// FindQuota returns the quota of name, which has no limits if none is set.
func (m *Map) FindQuota(name string) Quota {
	if index, isFound := m.searchQuota(name); isFound {
		return m.Quotas[index]
	}
	return Quota{Name: name}
}

// SetQuota replaces the quota of quota.Name. One without limits is removed.
func (m *Map) SetQuota(quota Quota) error {
	if err := validateQuotaName(quota.Name); err != nil {
		return err
	}
	index, isFound := m.searchQuota(quota.Name)
	if isFound {
		m.Quotas = slices.Delete(m.Quotas, index, index+1)
	}
	if quota.Bytes != 0 || quota.BytesPerSecond != 0 {
		m.Quotas = slices.Insert(m.Quotas, index, quota)
	}
	return validateQuotas(m.Quotas)
}

func validateQuotaName(name string) error {
	if segments := strings.Split(name, "/"); len(name) > MaxQuotaPrefixBytes || len(segments) > 2 || slices.Contains(segments, "") {
		return fmt.Errorf("prefix of a quota is %.200q, expected one or two segments and at most %d bytes", name, MaxQuotaPrefixBytes)
	}
	return nil
}

func validateQuotas(quotas []Quota) error {
	if len(quotas) > MaxQuotaCount {
		return fmt.Errorf("quota count is %d, the limit is %d", len(quotas), MaxQuotaCount)
	}
	for index, quota := range quotas {
		if err := validateQuotaName(quota.Name); err != nil {
			return err
		}
		if index > 0 && quotas[index-1].Name >= quota.Name {
			return fmt.Errorf("quota of %q is repeated or out of order", quota.Name)
		}
	}
	return nil
}

// ListQuotaNames returns the name of each of m.Quotas.
func (m *Map) ListQuotaNames() []string {
	names := make([]string, len(m.Quotas))
	for index, quota := range m.Quotas {
		names[index] = quota.Name
	}
	return names
}
