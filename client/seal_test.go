package client

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestSealWithAWitnessAdvisesNoLoss(t *testing.T) {
	chain := &cluster.Chain{Servers: []cluster.Server{{Name: "a"}, {Name: "b"}}}
	seal := cluster.Seal{Epoch: 1, PendingMembers: []string{"a", "b"}}
	projection := cluster.NewProjection(cluster.Configuration{Epoch: 2, Members: []cluster.Member{{Name: "a"}}, Seals: []cluster.Seal{seal}})
	for expectedCommandCount, witnessedEpochs := range [][]uint64{{1}, nil} {
		reports := map[string]*ServerStatus{"a": {Name: "a", Projection: projection, WitnessedEpochs: witnessedEpochs}}
		actual := summarizeChain(chain, projection, reports).ProvisionalSeals[0]
		if len(actual.Commands) != expectedCommandCount || actual.HasWitness != (expectedCommandCount == 0) {
			t.Errorf("seal with witnessed epochs %v = %+v, expected %d commands", witnessedEpochs, actual, expectedCommandCount)
		}
	}
}
