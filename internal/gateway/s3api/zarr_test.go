package s3api

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/access"
)

// checkNodeTypes checks that only the members node_type and consolidated_metadata decide, whatever text the attributes have.
func checkNodeTypes(t *testing.T, text string) {
	quoted, err := json.Marshal(text)
	if err != nil {
		t.Fatal(err)
	}
	for members, expected := range map[string]nodeType{
		`"node_type": "array"`:                                            nodeArray,
		`"node_type": "group"`:                                            nodeWithoutArrays,
		`"node_type": "group", "consolidated_metadata": null`:             nodeWithoutArrays,
		`"node_type": "group", "consolidated_metadata": {"metadata": {}}`: nodeConsolidated,
		`"node_type": "array",`:                                           nodeConsolidated,
		`"zarr_format": 3`:                                                nodeConsolidated,
	} {
		content := fmt.Sprintf(`{"attributes": {"node_type": "array", %s: [%[1]s, NaN, -Infinity]}, %s}`, quoted, members)
		if actual := parseNodeType([]byte(content)); actual != expected {
			t.Errorf("parseNodeType(%q) = %d, expected %d", content, actual, expected)
		}
	}
}

func TestAttributesDoNotChangeTheNodeType(t *testing.T) {
	pieces := []string{"NaN", "Infinity", `"`, `\`, "}", "node_type", "\x00", "é"}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		text := ""
		for range random.IntN(6) {
			text += pieces[random.IntN(len(pieces))]
		}
		checkNodeTypes(t, text)
	}
}

func FuzzParseNodeType(f *testing.F) {
	f.Add(`{"node_type": "group"}`)
	f.Fuzz(func(t *testing.T, text string) {
		parseNodeType([]byte(text))
		checkNodeTypes(t, text)
	})
}

func TestOnlyAWriterMayTakeANumberForANewNode(t *testing.T) {
	for _, testCase := range []struct {
		role     access.Role
		name     string
		expected bool
	}{{access.RoleAppend, "lab/a/0", true}, {access.RoleAppend, "lab/a/0.0", false}, {access.RoleRead, "lab/a/0", false}} {
		if actual := mayCreateNode(access.Principal{Role: testCase.role}, testCase.name); actual != testCase.expected {
			t.Errorf("%+v: mayCreateNode = %t", testCase, actual)
		}
	}
}
