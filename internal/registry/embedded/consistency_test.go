package embedded

import (
	"bytes"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
)

// buildPage returns a cluster map and its latest number, with damagedText in place of each intactText.
func buildPage(intactText, damagedText string) keyPage {
	m := cluster.NewMap("test", [][]cluster.Server{{{Name: "server-0", Address: "host:1"}}})
	newPair := func(key string, value []byte) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{
			Key:   bytes.ReplaceAll([]byte("/chainstore/v1/test"+key), []byte(intactText), []byte(damagedText)),
			Value: bytes.ReplaceAll(value, []byte(intactText), []byte(damagedText)),
		}
	}
	return keyPage{
		newPair(fmt.Sprintf("/entries/%s/%020d", registry.MapStream, m.Version), m.Encode()),
		newPair("/latest/"+registry.MapStream, fmt.Append(nil, m.Version)),
	}
}

func TestMajorityWithADamagedKeyDoesNotOutvoteTheIntactNode(t *testing.T) {
	intact, damaged := buildPage("", ""), buildPage("/entries/", "/entrier/")
	if intact.isOutvoted([]keyPage{damaged, damaged}, 3) {
		t.Error("isOutvoted = true for the intact page, expected false")
	}
	if !damaged.isOutvoted([]keyPage{intact, intact}, 3) {
		t.Error("isOutvoted = false for the damaged page, expected true")
	}
}

func TestPageWithOtherDamageIsNoSourceOfARepair(t *testing.T) {
	intact, damagedValue := buildPage("", ""), buildPage("server-0", "server-1")
	for name, testCase := range map[string]struct {
		own, other keyPage
		expected   bool
	}{
		"own value is damaged":           {damagedValue, intact, true},
		"own key is damaged":             {buildPage("/entries/", "/entrier/"), intact, true},
		"other lacks the damaged entry":  {damagedValue, buildPage("test/entries", "tesu/entries"), false},
		"other lacks an undamaged entry": {damagedValue, buildPage("test/latest", "tesu/latest"), false},
	} {
		if actual := testCase.own.isContainedIn(testCase.other); actual != testCase.expected {
			t.Errorf("%s: isContainedIn = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
