package cluster

import (
	"errors"
	"fmt"
	"slices"
)

// DefaultMirrorAgent names the agent that mirrors every chain that no other one lists.
const DefaultMirrorAgent = "default"

// Mirror enables the off-site mirror of all chains.
type Mirror struct {
	// Generation selects the part of the store that the agents write. The first one is 1.
	Generation uint32 `json:"generation"`
	// EnableID is drawn by each command that enables the mirror, which leaves it in the store. So an agent with
	// another store, or an earlier copy of this one, cannot start, and what it reported earlier does not count.
	EnableID uint64 `json:"enable_id"`
	// Agents are those besides DefaultMirrorAgent.
	Agents []MirrorAgent `json:"agents,omitempty"`
}

// MirrorAgent assigns chains to one agent.
type MirrorAgent struct {
	Name   string   `json:"name"`
	Chains []uint32 `json:"chains"`
}

// FindAgent returns the name of the agent that mirrors chainID.
func (m *Mirror) FindAgent(chainID uint32) string {
	for _, agent := range m.Agents {
		if slices.Contains(agent.Chains, chainID) {
			return agent.Name
		}
	}
	return DefaultMirrorAgent
}

// validate accepts a nil m.
func (m *Mirror) validate(chainCount int) error {
	if m == nil {
		return nil
	}
	if m.Generation == 0 {
		return errors.New("mirror generation is 0, expected at least 1")
	}
	names := map[string]bool{"": true, DefaultMirrorAgent: true}
	for _, agent := range m.Agents {
		if names[agent.Name] {
			return fmt.Errorf("mirror agent name %q is empty, reserved or not unique", agent.Name)
		}
		names[agent.Name] = true
		for _, chainID := range agent.Chains {
			if int(chainID) >= chainCount || m.FindAgent(chainID) != agent.Name {
				return fmt.Errorf("chain %d of mirror agent %q does not exist, or has another agent", chainID, agent.Name)
			}
		}
	}
	return nil
}
