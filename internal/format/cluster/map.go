package cluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

const (
	// SlotCount is the number of hash slots for object names and idempotency keys.
	SlotCount = 1 << 16
	// MaxChainCount is the number of chain IDs that a file name can hold.
	MaxChainCount = 1 << 16
	// ReplicaCount is the number of servers that a healthy chain has.
	ReplicaCount = 3
	// MaxChainServers bounds a chain's servers that are not lost, including
	// those that are being replaced.
	MaxChainServers = 6
)

// ServerState is the operator's intent for a server.
type ServerState string

const (
	// ServerActive servers are members whenever they are healthy.
	ServerActive ServerState = "active"
	// ServerDrained servers stay out of the chain for maintenance, unless it would
	// have fewer than 2 members without them.
	ServerDrained ServerState = "drained"
	// ServerRetiring servers have a replacement. They leave the map once the
	// chain's other servers hold all of the chain's data.
	ServerRetiring ServerState = "retiring"
	// ServerLost servers were declared lost and powered off by an operator. They
	// count as fenced, a seal is final without their report, and they never join again.
	ServerLost ServerState = "lost"
)

// Server is one storage process and its location.
type Server struct {
	Name    string      `json:"name"`
	Address string      `json:"address"`
	Host    string      `json:"host,omitempty"`
	Rack    string      `json:"rack,omitempty"`
	State   ServerState `json:"state"`
	// LostDisks holds the IDs of disks that an operator declared lost.
	LostDisks []string `json:"lost_disks,omitempty"`
}

// SlotRange is a half-open range of hash slots.
type SlotRange struct {
	Start uint32 `json:"start"`
	End   uint32 `json:"end"`
}

// Contains reports whether slot is in r.
func (r SlotRange) Contains(slot uint32) bool { return r.Start <= slot && slot < r.End }

// ComputeSlot returns the hash slot of an object name or a key digest.
func ComputeSlot(value []byte) uint32 { return uint32(checksum.Compute(value) % SlotCount) }

// LostRange is a log range that an operator declared lost, so that repair skips it.
type LostRange struct {
	Epoch uint64         `json:"epoch"`
	Range rangeset.Range `json:"range"`
	// WaiveProof is the waiver of the releases up to v0.5. It only gives later writes precedence, like an ended Waiver.
	WaiveProof bool `json:"waive_proof,omitempty"`
}

// Chain is a group of servers that replicate the same logs.
type Chain struct {
	ID uint32 `json:"id"`
	// Servers are in the preferred chain order.
	Servers []Server `json:"servers"`
	// Weight is the operator's factor for the chain's share of prefixes. It is positive.
	Weight float64 `json:"weight"`
	// UsedPercent is the part of its capacity that the chain's data takes, as its head last published it.
	UsedPercent int `json:"used_percent,omitempty"`
	// Slots is what the chain owned before any handover. It is empty for a chain that was added later.
	Slots SlotRange `json:"slots"`
	// SinceVersion is the map version that added the chain.
	SinceVersion uint64      `json:"since_version"`
	LostRanges   []LostRange `json:"lost_ranges,omitempty"`
	// WaivedEpochs may be sealed finally although none of their members was heard.
	WaivedEpochs []uint64 `json:"waived_epochs,omitempty"`
	// Gap is nil unless the chain was restored from the mirror.
	Gap *Gap `json:"gap,omitempty"`
}

// FindServer returns the server called name, or nil.
func (c *Chain) FindServer(name string) *Server {
	if index := slices.IndexFunc(c.Servers, func(server Server) bool { return server.Name == name }); index >= 0 {
		return &c.Servers[index]
	}
	return nil
}

// HasDeparted reports whether the seal of epoch needs no report from its member called
// name: it was declared lost, or it left the map because two other members held all that
// it did. A 2-member epoch that raced with that removal still needs the report.
func (c *Chain) HasDeparted(name string, epoch *Projection) bool {
	return c.IsLost(name) || c.FindServer(name) == nil && len(epoch.Members) > 2
}

// IsExcused reports whether seal, which is that of epoch, can become final without its member called
// name. Only a member knows where the log ends, so that needs another member's report, or a waiver.
func (c *Chain) IsExcused(name string, seal Seal, epoch *Projection) bool {
	return c.HasDeparted(name, epoch) && c.IsLogEndSettled(seal, epoch)
}

// IsLogEndSettled reports whether seal, which is that of epoch, has a waiver, or has heard a member outside a Gap.
func (c *Chain) IsLogEndSettled(seal Seal, epoch *Projection) bool {
	return seal.HasHeardMember(epoch) && c.Gap.FindLog(seal.Epoch) == nil || slices.Contains(c.WaivedEpochs, seal.Epoch)
}

// NeedsWaiver reports whether epoch is in the Gap or every member is emptied or has departed unheard, and its provisional seal has no waiver yet.
func (c *Chain) NeedsWaiver(seal Seal, epoch *Projection) bool {
	mayKnowLogEnd := func(name string) bool {
		return !c.HasDeparted(name, epoch) && !slices.Contains(seal.EmptiedMembers, name)
	}
	return c.IsGapOpen(seal.Epoch) || !c.IsLogEndSettled(seal, epoch) && !slices.ContainsFunc(seal.PendingMembers, mayKnowLogEnd)
}

// IsLost reports whether the server called name was declared lost.
func (c *Chain) IsLost(name string) bool {
	server := c.FindServer(name)
	return server != nil && server.State == ServerLost
}

// Map lists a cluster's chains and servers. A published map is immutable: a
// change edits the result of Next and commits it in the registry.
type Map struct {
	ClusterID string `json:"cluster_id"`
	Version   uint64 `json:"version"`
	// ChainsVersion is the Version that last added a chain. A listing with an
	// older map would miss that chain.
	ChainsVersion uint64 `json:"chains_version"`
	// Chains are indexed by ID.
	Chains []Chain `json:"chains"`
	// Spares are running servers that belong to no chain yet.
	Spares []Server `json:"spares,omitempty"`
	// SpareDelaySeconds is how long a server is away before a spare replaces it.
	// Zero disables automatic replacement.
	SpareDelaySeconds uint64 `json:"spare_delay_seconds,omitempty"`
	// FailureTimeoutMilliseconds is zero for DefaultFailureTimeout.
	FailureTimeoutMilliseconds uint32 `json:"failure_timeout_ms,omitempty"`
	// Quotas are sorted by name. A token with scopes receives only those that concern it.
	Quotas []Quota `json:"quotas,omitempty"`
	// RevokedTokens holds the IDs of recently revoked tokens, and RevocationLists names the
	// lists of all earlier ones. Only unscoped admin tokens and servers receive these fields.
	RevokedTokens   []string `json:"revoked_tokens,omitempty"`
	RevocationLists []string `json:"revocation_lists,omitempty"`
	// Handovers are in the order of their publication.
	Handovers []Handover `json:"handovers,omitempty"`
	// Mirror is nil unless the cluster has an off-site mirror.
	Mirror *Mirror `json:"mirror,omitempty"`
	// MinimumFormat keeps the servers of older releases from changing epochs. It never decreases.
	MinimumFormat int `json:"minimum_format,omitempty"`

	// attachedLists is empty, or the content of RevocationLists.
	attachedLists []*RevocationList
}

// NewMap returns version 1 of a map with one chain per group of servers, and
// divides the hash slots evenly among them.
func NewMap(clusterID string, groups [][]Server) *Map {
	m := &Map{ClusterID: clusterID, Version: 1}
	for index, servers := range groups {
		m.AddChain(servers).Slots = SlotRange{
			Start: uint32(index * SlotCount / len(groups)),
			End:   uint32((index + 1) * SlotCount / len(groups)),
		}
	}
	return m
}

// SelectFormat returns the oldest format that can hold m.
func (m *Map) SelectFormat() int {
	format := initialFormat
	switch {
	case m.Mirror != nil || slices.ContainsFunc(m.Chains, func(chain Chain) bool { return chain.Gap != nil }) || m.FailureTimeoutMilliseconds != 0 || len(m.Quotas) > 0:
		format = MirrorFormat
	case len(m.Handovers) > 0:
		format = HandoverFormat
	case len(m.RevocationLists) > 0:
		format = RevocationListFormat
	}
	return max(format, m.MinimumFormat)
}

// Encode returns the stored form of m.
func (m *Map) Encode() []byte {
	encoded, _ := encodeEnvelope(m.SelectFormat(), m)
	return encoded
}

// DecodeMap verifies and decodes the result of Map.Encode.
func DecodeMap(encoded []byte) (*Map, error) {
	m := &Map{}
	_, err := decodeEnvelope(encoded, m)
	if err == nil {
		err = m.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("decode cluster map: %w", err)
	}
	return m, nil
}

// Validate checks the invariants that servers and clients rely on.
func (m *Map) Validate() error {
	if m.ClusterID == "" || m.Version == 0 {
		return errors.New("cluster_id and version are required")
	}
	if len(m.Chains) == 0 || len(m.Chains) > MaxChainCount {
		return fmt.Errorf("chain count is %d, expected 1 to %d", len(m.Chains), MaxChainCount)
	}
	servers := slices.Clone(m.Spares)
	nextSlot := uint32(0)
	for index, chain := range m.Chains {
		if int(chain.ID) != index || !(chain.Weight > 0) {
			return fmt.Errorf("chain at index %d has id=%d weight=%g", index, chain.ID, chain.Weight)
		}
		if count := len(chain.UsableServers()); count == 0 || count > MaxChainServers {
			return fmt.Errorf("chain %d has %d servers that are not lost, expected 1 to %d", chain.ID, count, MaxChainServers)
		}
		if chain.Slots.Start == nextSlot && chain.Slots.End >= nextSlot {
			nextSlot = chain.Slots.End
		} else if chain.Slots != (SlotRange{}) {
			return fmt.Errorf("chain %d has slots %+v, expected a range that starts at %d", chain.ID, chain.Slots, nextSlot)
		}
		servers = append(servers, chain.Servers...)
	}
	if nextSlot != SlotCount {
		return fmt.Errorf("chains own %d slots, expected %d", nextSlot, SlotCount)
	}
	_, err := m.replayHandovers()
	return errors.Join(err, validateServers(servers), m.validateRevocationLists(), m.Mirror.validate(len(m.Chains)), validateFailureTimeout(m.FailureTimeout()), validateQuotas(m.Quotas))
}

func validateServers(servers []Server) error {
	names := map[string]bool{}
	addresses := map[string]bool{}
	for _, server := range servers {
		switch {
		case server.Name == "" || names[server.Name]:
			return fmt.Errorf("server name %q is empty or not unique", server.Name)
		case !slices.Contains([]ServerState{ServerActive, ServerDrained, ServerRetiring, ServerLost}, server.State):
			return fmt.Errorf("server %q has unknown state %q", server.Name, server.State)
		case server.State != ServerLost && (server.Address == "" || addresses[server.Address]):
			return fmt.Errorf("address %q of server %q is empty or not unique", server.Address, server.Name)
		}
		names[server.Name] = true
		addresses[server.Address] = addresses[server.Address] || server.State != ServerLost
	}
	return nil
}

// UsableServers returns the chain's servers that were not declared lost.
func (c *Chain) UsableServers() []Server {
	return slices.DeleteFunc(slices.Clone(c.Servers), func(server Server) bool { return server.State == ServerLost })
}

// FindChain returns the chain that lists the server called name, or nil.
func (m *Map) FindChain(name string) *Chain {
	for index := range m.Chains {
		if m.Chains[index].FindServer(name) != nil {
			return &m.Chains[index]
		}
	}
	return nil
}

// FindServer returns the chain server or spare called name, or nil.
func (m *Map) FindServer(name string) *Server {
	if chain := m.FindChain(name); chain != nil {
		return chain.FindServer(name)
	}
	return (&Chain{Servers: m.Spares}).FindServer(name)
}
