package cluster

import (
	"fmt"
	"reflect"
	"slices"
)

// Next returns a deep copy of m with the following version number.
func (m *Map) Next() *Map {
	next := &Map{}
	if _, err := decodeEnvelope(m.Encode(), next); err != nil {
		panic(fmt.Sprintf("cluster: copy map version %d: %v", m.Version, err))
	}
	next.Version++
	return next
}

// AddChain appends a chain of active servers that owns no slots, and removes
// those servers from the spares.
func (m *Map) AddChain(servers []Server) *Chain {
	m.ChainsVersion = m.Version
	m.Chains = append(m.Chains, Chain{ID: uint32(len(m.Chains)), Weight: 1, SinceVersion: m.Version})
	chain := &m.Chains[len(m.Chains)-1]
	m.AssignServers(chain, servers...)
	return chain
}

// CanMergeChains reports whether other, a map of another branch or nil, has further chains that m can take.
// It cannot if one of their servers is in a chain of m.
func (m *Map) CanMergeChains(other *Map) bool {
	if other == nil || len(other.Chains) <= len(m.Chains) {
		return false
	}
	next := m.Next()
	next.MergeChains(other)
	return next.Validate() == nil
}

// MergeChains appends the further chains of other, for which CanMergeChains must be true. They
// count as added by this version, because the earlier maps of its branch omit them.
func (m *Map) MergeChains(other *Map) {
	m.ChainsVersion = m.Version
	for _, chain := range other.Chains[len(m.Chains):] {
		chain.SinceVersion = m.Version
		m.Chains = append(m.Chains, chain)
		m.Spares = slices.DeleteFunc(m.Spares, func(spare Server) bool { return chain.FindServer(spare.Name) != nil })
	}
}

// ReplaceServer adds replacement to the chain of the server called name, and
// marks that server as retiring unless it is lost.
func (m *Map) ReplaceServer(name string, replacement Server) error {
	chain := m.FindChain(name)
	if chain == nil {
		return fmt.Errorf("server %q is in no chain of map version %d", name, m.Version-1)
	}
	if server := chain.FindServer(name); server.State != ServerLost {
		server.State = ServerRetiring
	}
	m.AssignServers(chain, replacement)
	return nil
}

// AssignServers adds servers to chain as active ones, and removes them from the spares.
func (m *Map) AssignServers(chain *Chain, servers ...Server) {
	for _, server := range servers {
		server.State = ServerActive
		chain.Servers = append(chain.Servers, server)
		m.Spares = slices.DeleteFunc(m.Spares, func(spare Server) bool { return spare.Name == server.Name })
	}
}

// SelectSpares returns the spares that could replace the server called name in
// chain, best first. A spare never shares a named host with another active
// server of the chain, and one in a separate rack is preferred.
func (m *Map) SelectSpares(chain *Chain, name string) []Server {
	var separateRack, sameRack []Server
	for _, spare := range m.Spares {
		sharesHost := false
		sharesRack := false
		for _, server := range chain.Servers {
			if server.Name != name && server.State != ServerLost && server.State != ServerRetiring {
				sharesHost = sharesHost || spare.Host != "" && spare.Host == server.Host
				sharesRack = sharesRack || spare.Rack != "" && spare.Rack == server.Rack
			}
		}
		switch {
		case sharesHost:
		case sharesRack:
			sameRack = append(sameRack, spare)
		default:
			separateRack = append(separateRack, spare)
		}
	}
	return append(separateRack, sameRack...)
}

// ValidateSuccessor checks that an operator may replace m with next: chains and
// their slots stay, no server leaves or changes its chain, and a lost server
// stays lost, as a revoked token stays revoked.
func (m *Map) ValidateSuccessor(next *Map) error {
	if err := next.Validate(); err != nil {
		return err
	}
	if next.ClusterID != m.ClusterID || next.Version != m.Version+1 || len(next.Chains) < len(m.Chains) {
		return fmt.Errorf("map version %d with %d chains does not follow version %d with %d chains of cluster %s",
			next.Version, len(next.Chains), m.Version, len(m.Chains), m.ClusterID)
	}
	if !slices.Equal(next.RevocationLists, m.RevocationLists) {
		return fmt.Errorf("revocation_lists cannot change from %d to %d lists; upgrade the command", len(m.RevocationLists), len(next.RevocationLists))
	}
	nextRevoked := slices.Sorted(slices.Values(next.RevokedTokens))
	for _, tokenID := range m.RevokedTokens {
		if _, isKept := slices.BinarySearch(nextRevoked, tokenID); !isKept {
			return fmt.Errorf("the revocation of token %s cannot be undone", tokenID)
		}
	}
	if !reflect.DeepEqual(next.Handovers, m.Handovers) {
		return fmt.Errorf("handovers cannot change from %d to %d entries; upgrade the command", len(m.Handovers), len(next.Handovers))
	}
	if next.MinimumFormat < m.MinimumFormat || next.MinimumFormat > LatestFormat {
		return fmt.Errorf("minimum_format is %d, expected %d to %d; use the command of the servers' release", next.MinimumFormat, m.MinimumFormat, LatestFormat)
	}
	expectedChainsVersion := m.ChainsVersion
	for _, chain := range next.Chains[len(m.Chains):] {
		expectedChainsVersion = next.Version
		if chain.SinceVersion != next.Version {
			return fmt.Errorf("new chain %d has since_version %d, expected %d", chain.ID, chain.SinceVersion, next.Version)
		}
	}
	if next.ChainsVersion != expectedChainsVersion {
		return fmt.Errorf("chains_version is %d, expected %d", next.ChainsVersion, expectedChainsVersion)
	}
	for index, chain := range m.Chains {
		nextChain := &next.Chains[index]
		if nextChain.Slots != chain.Slots || nextChain.SinceVersion != chain.SinceVersion {
			return fmt.Errorf("slots and since_version of chain %d cannot change", chain.ID)
		}
		if err := chain.validateGapSuccessor(nextChain); err != nil {
			return err
		}
		for _, server := range chain.Servers {
			nextServer := nextChain.FindServer(server.Name)
			if nextServer == nil || server.State == ServerLost && nextServer.State != ServerLost {
				return fmt.Errorf("server %q with state %s cannot leave chain %d or return from being lost", server.Name, server.State, chain.ID)
			}
		}
	}
	return nil
}
