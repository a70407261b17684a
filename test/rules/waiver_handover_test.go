//go:build long

package rules

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// handOverAllSlots adds chain 1 as their recipient. Its servers are not in s.machines.
func (s *script) handOverAllSlots() (recipients []*machine) {
	recipients = []*machine{s.addMachine("d"), s.addMachine("e"), s.addMachine("f")}
	s.machines = s.machines[:len(s.machines)-len(recipients)]
	s.changeMap(func(next *cluster.Map) { next.AddChain(describeServers(recipients...)) })
	s.waitUntil("the added chain serves", func() bool {
		return !slices.ContainsFunc(recipients, func(m *machine) bool { return !m.getStatus().IsServing })
	})
	s.changeMap(func(next *cluster.Map) { next.Chains[0].Weight = cluster.ZeroWeight })
	s.waitUntil("the map has the handover", func() bool { return len(s.readMap().Handovers) == 1 })
	s.sleep(observationDuration)
	return recipients
}

// sendWriteToChain sends w to the head of the chain of servers.
func (s *script) sendWriteToChain(servers []*machine, w write) *call {
	projection := servers[0].getStatus().Projection
	head := servers[slices.IndexFunc(servers, func(m *machine) bool { return m.name == projection.Head().Name })]
	return s.sendWriteTo(head, projection.ID(), w)
}

func (c *call) expectReferral(chain uint32) {
	c.script.Helper()
	if refusal := c.expectError(protocol.InvalidArgument); refusal.SlotChain == nil || *refusal.SlotChain != chain {
		c.script.Fatalf("refusal = %+v, expected a referral to chain %d", refusal, chain)
	}
}

// A client whose map predates the handover sends its requests to chain 0.
func TestR8EarlierOwnerDoesNotCompareWithASupersededRecord(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.sendWrite(s.newKeyedAppend("key", "first blob")).expectReceipt()
		keptReceipt := s.sendWrite(s.newKeyedAppend("kept key", "kept blob")).expectReceipt()
		s.sendObjectWrite("kept", "kept bytes").expectReceipt()
		shared, backup := s.storeObjectAndLoseItsLog()
		s.waiveLosses()
		recipients := s.handOverAllSlots()
		s.sendWriteToChain(recipients, s.newWrite(record.KindObject, "object", 0, "other bytes")).expectReceipt()
		rebound := s.sendWriteToChain(recipients, s.newKeyedAppend("key", "second blob")).expectReceipt()
		s.restoreLog(s.a, shared.epoch, backup)
		compare := func(name, content string) *call {
			request := protocol.CompareRequest{Epoch: s.readLatestProjection().ID(), Target: protocol.CompareInline, Name: name, Length: uint64(len(content))}
			return s.send(s.findHead(), protocol.TypeCompare, append(request.Append(nil), content...))
		}

		compare("object", "the manifest").expectReferral(1)
		s.sendObjectWrite("object", "the manifest").expectReferral(1)
		s.sendWrite(s.newKeyedAppend("key", "first blob")).expectReferral(1)
		expectEqual(s, "receipt of the key", s.sendWriteToChain(recipients, s.newKeyedAppend("key", "second blob")).expectReceipt(), rebound)

		// The restored records that were not written again count.
		s.sendWriteToChain(recipients, s.newWrite(record.KindObject, "kept", 0, "kept bytes")).expectReferral(0)
		s.sendObjectWrite("kept", "kept bytes").expectError(protocol.Written)
		compare("kept", "kept bytes").expectReply()
		expectEqual(s, "receipt of the kept key", s.sendWrite(s.newKeyedAppend("kept key", "kept blob")).expectReceipt(), keptReceipt)

		// That needs the answer of the owner's tail.
		allLogs := protocol.FrozenRequest{Queries: []protocol.FrozenQuery{{Name: "kept"}}}
		tail := recipients[0].getStatus().Projection.Tail()
		for _, m := range slices.Concat(s.machines, recipients) {
			if m.name != tail.Name {
				s.send(m, protocol.TypeFrozen, allLogs.Append(nil)).expectError(protocol.Unavailable)
			}
		}
		for _, m := range recipients {
			m.kill()
		}
		compare("kept", "kept bytes").expectError(protocol.Unavailable)
	})
}
