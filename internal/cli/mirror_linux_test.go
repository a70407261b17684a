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

func TestS3SecretMayContainCommentCharacters(t *testing.T) {
	const alphabet = "aZ0/+=#;%()\\"
	for seed := range uint64(200) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), "s"
		for range random.IntN(20) {
			expected += string(alphabet[random.IntN(len(alphabet))])
		}
		for _, lineEnd := range []string{"\n", "\r\n", " # a comment\n"} {
			content := "\ufeff[default]\naws_secret_access_key = " + expected + lineEnd + "aws_access_key_id=id" + lineEnd
			if id, actual := parseS3Credentials([]byte(content)); id != "id" || actual != expected {
				t.Fatalf("seed=%d: parseS3Credentials(%q) = %q, %q", seed, content, id, actual)
			}
		}
	}
}

func FuzzParseS3Credentials(f *testing.F) {
	f.Add([]byte("[default]\naws_access_key_id = id\naws_secret_access_key = a#b\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, secret := parseS3Credentials(content); len(secret) > 3*len(content) {
			t.Errorf("the secret has %d bytes, but the file only %d", len(secret), len(content))
		}
	})
}
