package cluster

import "testing"

func TestGapIsPermanent(t *testing.T) {
	current := NewMap("test", [][]Server{{{Name: "a", Address: "a:1"}}})
	current.Chains[0].AddGapLog(GapLog{Epoch: 3, Length: 8192})
	current.Chains[0].Gap.HasUnknownEpochs = true
	if actual := current.SelectFormat(); actual != MirrorFormat {
		t.Errorf("format = %d, expected %d, which an earlier release refuses", actual, MirrorFormat)
	}
	for _, testCase := range []struct {
		name    string
		edit    func(chain *Chain)
		isValid bool
	}{
		{"longer log", func(chain *Chain) { chain.AddGapLog(GapLog{Epoch: 3, Length: 12288}) }, true},
		{"shorter length of a repeated restore", func(chain *Chain) { chain.AddGapLog(GapLog{Epoch: 3}) }, true},
		{"earlier log", func(chain *Chain) { chain.AddGapLog(GapLog{Epoch: 2}) }, true},
		{"shorter log", func(chain *Chain) { chain.Gap.Logs[0].Length = 4096 }, false},
		{"removed log", func(chain *Chain) { chain.Gap.Logs = nil }, false},
		{"known epochs", func(chain *Chain) { chain.Gap.HasUnknownEpochs = false }, false},
		{"removed gap", func(chain *Chain) { chain.Gap = nil }, false},
	} {
		next := current.Next()
		testCase.edit(&next.Chains[0])
		if err := current.ValidateSuccessor(next); (err == nil) != testCase.isValid {
			t.Errorf("%s: error = %v, expected is_valid=%t", testCase.name, err, testCase.isValid)
		}
	}
}
