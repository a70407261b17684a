package server

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
)

// computeDeficitDigest identifies the ranges that this server lacks or cannot rely on. It is empty unless those have expectedBytes.
func (s *Server) computeDeficitDigest(view *epoch.View, expectedBytes uint64) string {
	deficit := s.repairer.MeasureDeficit(view)
	unreliable, isChecked := s.store.ListUnreliable()
	if !isChecked || deficit.MissingBytes != expectedBytes {
		return ""
	}
	hash := sha256.New()
	for _, missing := range deficit.Missing {
		fmt.Fprintln(hash, "missing", missing.Epoch, missing.Ranges)
	}
	for _, log := range slices.SortedFunc(maps.Keys(unreliable), func(a, b cluster.EpochID) int { return cmp.Compare(a.Number, b.Number) }) {
		fmt.Fprintln(hash, "unreliable", log.Number, unreliable[log])
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:16])
}
