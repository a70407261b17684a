package cluster

import "testing"

func TestValidateMirror(t *testing.T) {
	for _, testCase := range []struct {
		mirror  Mirror
		isValid bool
	}{
		{Mirror{Generation: 1}, true},
		{Mirror{1, 0, []MirrorAgent{{"a", []uint32{1}}}}, true},
		{Mirror{}, false},
		{Mirror{1, 0, []MirrorAgent{{"a", []uint32{2}}}}, false},
		{Mirror{1, 0, []MirrorAgent{{DefaultMirrorAgent, []uint32{1}}}}, false},
		{Mirror{1, 0, []MirrorAgent{{"a", []uint32{0}}, {"a", []uint32{1}}}}, false},
		{Mirror{1, 0, []MirrorAgent{{"a", []uint32{1}}, {"b", []uint32{1}}}}, false},
	} {
		m := NewMap("lab", [][]Server{{{Name: "s", Address: "s:1"}}, {{Name: "t", Address: "t:1"}}})
		m.Mirror = &testCase.mirror
		if _, err := DecodeMap(m.Encode()); (err == nil) != testCase.isValid || m.SelectFormat() < MirrorFormat {
			t.Errorf("mirror %+v: error = %v and format = %d, expected is_valid=%t and format %d", testCase.mirror, err, m.SelectFormat(), testCase.isValid, MirrorFormat)
		}
	}
}
