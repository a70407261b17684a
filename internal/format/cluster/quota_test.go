package cluster

import (
	"slices"
	"strings"
	"testing"
)

func TestSetQuota(t *testing.T) {
	m := NewMap("cluster", [][]Server{{{Name: "a", Address: "a:1", State: ServerActive}}})
	for _, quota := range []Quota{{Name: "b", Bytes: 1}, {Name: "c", Bytes: 2}, {Name: "a/x", BytesPerSecond: 3}, {Name: "b", Bytes: 4}, {Name: "c"}} {
		if err := m.SetQuota(quota); err != nil {
			t.Fatalf("SetQuota(%+v): %v", quota, err)
		}
	}
	expected := []Quota{{Name: "a/x", BytesPerSecond: 3}, {Name: "b", Bytes: 4}}
	if decoded, err := DecodeMap(m.Encode()); err != nil || !slices.Equal(decoded.Quotas, expected) || m.SelectFormat() != MirrorFormat {
		t.Errorf("map with format=%d decodes as %+v, %v; expected format %d and quotas %+v", m.SelectFormat(), decoded, err, MirrorFormat, expected)
	}
	for _, name := range []string{"", "a/", "/a", "a/b/c", strings.Repeat("a", MaxQuotaPrefixBytes+1)} {
		if err := m.SetQuota(Quota{Name: name, Bytes: 1}); err == nil {
			t.Errorf("SetQuota accepted the name %q", name)
		}
	}
}
