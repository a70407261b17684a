package cluster_test

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func newSuccessor(parent *cluster.Projection, reason string, seals ...cluster.Seal) *cluster.Projection {
	return cluster.NewProjection(cluster.Configuration{
		Epoch: parent.ID().Number + 1, Parent: parent.ID(), Members: []cluster.Member{{Name: "a"}}, Seals: seals, Reason: reason,
	})
}

func TestHistoryExtend(t *testing.T) {
	first := newSuccessor(nil, "")
	second := newSuccessor(first, "", cluster.Seal{Epoch: 1, Length: 10, PendingMembers: []string{"a"}})
	third := newSuccessor(second, "", cluster.Seal{Epoch: 1, Length: 20}, cluster.Seal{Epoch: 2, Length: 5})
	short, err := new(cluster.History).Extend([]*cluster.Projection{first, second})
	if err != nil {
		t.Fatal(err)
	}
	long, err := short.Extend([]*cluster.Projection{second, third})
	if err != nil {
		t.Fatal(err)
	}
	otherSecond := newSuccessor(first, "other")
	actual := [...]uint64{
		short.VisibleLength(first.ID(), 99), long.VisibleLength(first.ID(), 99), long.VisibleLength(third.ID(), 99), long.VisibleLength(otherSecond.ID(), 99),
		uint64(len(short.ProvisionalSeals())), uint64(len(long.ProvisionalSeals())),
	}
	if expected := [...]uint64{10, 20, 99, 0, 1, 0}; actual != expected {
		t.Errorf("visible lengths and provisional seal counts = %v, expected %v", actual, expected)
	}

	for name, conflicting := range map[string]*cluster.Projection{"same number": otherSecond, "other parent": newSuccessor(otherSecond, "")} {
		if _, err := short.Extend([]*cluster.Projection{conflicting}); !errors.Is(err, cluster.ErrConflict) {
			t.Errorf("%s: error = %v, expected ErrConflict", name, err)
		}
	}
	for name, invalid := range map[string]*cluster.Projection{
		"skipped epoch":      newSuccessor(newSuccessor(third, ""), ""),
		"changed final seal": newSuccessor(third, "", cluster.Seal{Epoch: 1, Length: 30}),
	} {
		if _, err := long.Extend([]*cluster.Projection{invalid}); err == nil {
			t.Errorf("%s: Extend succeeded, expected an error", name)
		}
	}
	if _, err := short.Extend([]*cluster.Projection{newSuccessor(second, "", cluster.Seal{Epoch: 1, Length: 9})}); err == nil {
		t.Error("shortened seal: Extend succeeded, expected an error")
	}
}
