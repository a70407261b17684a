package client

// This file spreads long reads over a chain's members. A pack is on one disk of each member,
// so the tail alone would deliver one disk's rate. See journal/disk-scheduler.md.

import (
	"context"
	"hash/crc32"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// memberAvoidance is how long reads stay away from a member that refused one or was silent.
const memberAvoidance = 2 * time.Second

// readStripe is readPiece from the member that has the stripe with stripeIndex of the file.
// Every client chooses the same one, so that only one page cache holds the bytes.
func (c *Client) readStripe(ctx context.Context, r fileRange, stripeIndex uint64) (*buffer.Buffer, error) {
	if err := access.AuthorizeCaller(ctx, access.Read); err != nil {
		return nil, err
	}
	number := uint64(crc32.ChecksumIEEE([]byte(r.file))) + stripeIndex
	if chain, reader, isFound := c.selectReader(r.chain, number); isFound {
		request := r.newRequest(protocol.ReadData)
		if c.startOperation(ctx).tryReader(chain, reader, request) {
			return request.data, nil
		}
		if ctx.Err() == nil {
			c.router.avoidReader(chain, reader, c.runtime.Now())
		}
	}
	return c.readPiece(ctx, r)
}

// selectReader maps number to a member. isFound is false if that is the tail, or is avoided.
func (c *Client) selectReader(chainID uint32, number uint64) (chain *chainView, reader role, isFound bool) {
	if clusterMap := c.topology.clusterMap.Load(); c.direct != nil || clusterMap == nil || int(chainID) >= len(clusterMap.Chains) {
		return nil, 0, false
	}
	chain = c.topology.findChain(chainID)
	projection := chain.projection.Load()
	if projection == nil {
		return nil, 0, false
	}
	tailIndex := projection.FindMember(projection.Tail().Name)
	index := int(number % uint64(min(tailIndex+1, cluster.ReplicaCount)))
	if index == tailIndex {
		return nil, 0, false
	}
	reader = roleFirstReader + role(index)
	if reader >= roleCount {
		return nil, 0, false
	}
	return chain, reader, c.router.isReaderUsable(chain, reader, projection.Members[index].Address, c.runtime.Now())
}

// tryReader makes one attempt at a member before the tail, and waits for as long as that
// answers its probes. Only a success counts.
func (o *operation) tryReader(chain *chainView, reader role, request *readRequest) (isAnswered bool) {
	e := o.newRoleExchange(chain, reader, request)
	defer e.close()
	for baseDeadline := o.deadline; ; {
		now := o.client.runtime.Now()
		wakeTime := e.collect(now)
		o.extendDeadline(baseDeadline, e.measureProgressTime())
		if e.isDone || e.err != nil || e.suspicion.isSilent || o.checkExpiry(now) != nil {
			return e.isDone && e.err == nil
		}
		e.wait(earlierTime(wakeTime, e.send(now)))
	}
}

func (r *router) avoidReader(chain *chainView, reader role, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	chain.load.readerFailureTimes[reader] = now
}

func (r *router) isReaderUsable(chain *chainView, reader role, address string, now time.Time) bool {
	if found, _ := r.assessServer(chain, reader, address, 0, now); found.isSilent {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now.Sub(chain.load.readerFailureTimes[reader]).Abs() > memberAvoidance
}
