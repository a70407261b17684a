package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// checkAgentRoundTrip surrounds each name and number with padding.
func checkAgentRoundTrip(expected cluster.MirrorAgent, padding string) error {
	var fields []string
	for _, chainID := range expected.Chains {
		fields = append(fields, fmt.Sprintf("%s%d%[1]s", padding, chainID))
	}
	text := padding + expected.Name + padding + "=" + strings.Join(fields, ",")
	if actual, err := parseAgents([]string{text}); err != nil || !reflect.DeepEqual(actual, []cluster.MirrorAgent{expected}) {
		return fmt.Errorf("parseAgents(%q) = %+v, error=%w; expected %+v", text, actual, err, expected)
	}
	return nil
}

func TestParseAgentsIgnoresWhiteSpace(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := cluster.MirrorAgent{Name: fmt.Sprint("agent-", seed)}
		for range 1 + random.IntN(4) {
			expected.Chains = append(expected.Chains, random.Uint32()>>random.IntN(32))
		}
		if err := checkAgentRoundTrip(expected, strings.Repeat(" ", random.IntN(3))); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

func FuzzParseAgents(f *testing.F) {
	for _, text := range []string{"second=4,5", "a", "a=", "=0", "a=0,", "a=-1", "a=4294967296"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		agents, err := parseAgents([]string{text})
		if errors.Is(err, protocol.InvalidArgument) {
			return
		}
		if err == nil {
			err = checkAgentRoundTrip(agents[0], "")
		}
		if err != nil {
			t.Errorf("%q: %v", text, err)
		}
	})
}
