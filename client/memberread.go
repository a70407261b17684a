package client

import (
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// memberRead asks the members before a silent tail for the bytes of a read, one at a time and
// once per epoch. Only a success counts, because the tail alone reports absence. The attempt
// at the tail goes on meanwhile.
type memberRead struct {
	call pooledCall
	// triedCount members before the tail of epoch have been asked.
	epoch      uint64
	triedCount int
}

// readFromMembers advances e.memberRead, and reports whether a member has answered the request.
func (e *exchange) readFromMembers() (isAnswered bool) {
	m := &e.memberRead
	if m.call.Call == nil && !e.suspicion.isSilent {
		return false
	}
	requestType, _, _ := e.request.describe()
	projection := e.chain.projection.Load()
	if projection == nil || requestType != protocol.TypeRead && requestType != protocol.TypeIndex {
		return false
	}
	if m.call.Call != nil && m.call.IsDone() {
		body, err := e.operation.client.pool.finish(m.call, regularIdleTimeout)
		m.call = pooledCall{}
		if err == nil && e.request.accept(body) == nil {
			return true
		}
	}
	if m.epoch != projection.Epoch {
		e.cancelMemberRead()
		*m = memberRead{epoch: projection.Epoch}
	}
	if m.call.Call == nil && e.suspicion.isSilent {
		e.askNextMember(projection, requestType)
	}
	return false
}

func (e *exchange) askNextMember(projection *cluster.Projection, requestType protocol.Type) {
	o, m := e.operation, &e.memberRead
	index := projection.FindMember(projection.Tail().Name) - 1 - m.triedCount
	if index < 0 {
		return
	}
	m.triedCount++
	prefix := e.request.encode(projection.ID(), false)
	m.call = o.client.pool.startTagged(admission.ExtractTag(o.ctx), projection.Members[index].Address, requestType, prefix, nil, o.signal)
}

func (e *exchange) cancelMemberRead() {
	m := &e.memberRead
	if m.call.Call == nil {
		return
	}
	m.call.Cancel()
	body, _ := e.operation.client.pool.finish(m.call, regularIdleTimeout)
	body.Release()
	m.call = pooledCall{}
}
