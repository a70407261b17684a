package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestPositionOfObjectsRefusesAWiderSelection(t *testing.T) {
	include := func(patterns ...string) objectSelection { return objectSelection{Include: patterns} }
	since := func(text string, seconds int64) objectSelection {
		return objectSelection{Since: time.Unix(seconds, 0), SinceText: text}
	}
	for _, testCase := range []struct {
		first, second objectSelection
		isAccepted    bool
	}{
		{include("done"), include("DONE"), false},
		{include("a"), include("a", "b"), false},
		{include("a"), include(), false},
		{include("a", "b"), include("b"), true},
		{include(), include("a"), true},
		{since("1h", 100), since("2h", 99), false},
		{since("1h", 100), include(), false},
		{since("1h", 100), since("1h", 99), true},
		{since("2h", 100), since("1h", 101), true},
	} {
		const positionOfV06 = `{"objects_version":1,"name_prefix":"runs/","chains":{"0":{"interval":{}}}}`
		first := &selectedPosition{&client.ObjectPosition{}, testCase.first}
		testutil.RequireNoError(t, json.Unmarshal([]byte(positionOfV06), first))
		encoded, err := json.Marshal(first)
		testutil.RequireNoError(t, err)
		if err := json.Unmarshal(encoded, &selectedPosition{&client.ObjectPosition{}, testCase.second}); (err == nil) != testCase.isAccepted {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}
