package admin

import (
	"strings"

	"github.com/rivenmoor/chainstore/internal/monitoring/usagequery"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// PlanQuota sets the limits of prefix. A nil limit stays as it is, and zero removes one.
func PlanQuota(s Snapshot, prefix string, sizeBytes, bytesPerSecond *uint64) (*Plan, error) {
	if sizeBytes == nil && bytesPerSecond == nil {
		return nil, invalidf("a quota needs --bytes or --rate; 0 removes a limit")
	}
	quota := s.Map.FindQuota(strings.TrimSuffix(prefix, "/"))
	if err := protocol.ValidateName(quota.Name); err != nil {
		return nil, err
	}
	if sizeBytes != nil {
		quota.Bytes = *sizeBytes
	}
	if bytesPerSecond != nil {
		quota.BytesPerSecond = *bytesPerSecond
	}
	plan := &Plan{Next: s.Map.Next()}
	if err := plan.Next.SetQuota(quota); err != nil {
		return nil, invalidf("%v", err)
	}
	size, rate := usagequery.FormatLimits(quota.Bytes, quota.BytesPerSecond)
	plan.addEffect("the size limit of %q is %s, and its rate limit is %s", quota.Name, size, rate)
	return plan.finish(s.Map)
}
