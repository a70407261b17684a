package mirrorrelay

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestAgentOfAnEarlierReleaseProvesNoAbsence(t *testing.T) {
	holdings := protocol.MirrorHoldings{Held: rangeset.Set{{End: 4096}}}
	absent := rangeset.Set{{Start: 4096, End: 8192}}
	for _, testCase := range []struct {
		name      string
		result    any
		suspected rangeset.Set
		expected  error
	}{
		{"v0.6 lists its holdings", holdings, nil, nil},
		{"v0.6 has a part", holdings, rangeset.Set{{End: 8192}}, nil},
		{"v0.6 has nothing", holdings, absent, errOutdated},
		{"this release has nothing", protocol.MirrorHoldingsResult{MirrorHoldings: holdings, ProvesAbsence: true}, absent, nil},
	} {
		actual, err := decodeHoldings(buffer.Copy(transport.EncodeJSON(testCase.result)), nil, testCase.suspected)
		if !errors.Is(err, testCase.expected) || err == nil && actual.Held.Length() != 4096 {
			t.Errorf("%s: holdings = %+v, %v; expected the error %v", testCase.name, actual, err, testCase.expected)
		}
	}
}
