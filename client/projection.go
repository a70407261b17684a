package client

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// supersedesProjection reports whether next should replace current, which may be nil. A rebuild of
// the registry reuses the numbers of the epochs that only lost servers knew, so a projection that
// names a lost server yields to any that does not.
func supersedesProjection(chain *cluster.Chain, next, current *cluster.Projection) bool {
	namesLostServer := func(projection *cluster.Projection) bool {
		return slices.ContainsFunc(projection.Members, func(member cluster.Member) bool { return chain.IsLost(member.Name) })
	}
	return next.Epoch > current.ID().Number || namesLostServer(current) && !namesLostServer(next)
}
