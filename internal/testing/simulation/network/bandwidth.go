package network

import (
	"cmp"
	"slices"
	"time"
)

// turnBytes is what one connection sends before the others that share a limited link.
const turnBytes = 4 << 10

// reserveLinks occupies the sender's and the receiver's link, where those are limited, and
// returns the time at which both have carried sizeBytes. The packet was due at arrival.
func reserveLinks(sender, receiver *Host, arrival time.Duration, sizeBytes int) time.Duration {
	reserve := func(bytesPerSecond int, busyUntil *time.Duration) time.Duration {
		if bytesPerSecond == 0 {
			return arrival
		}
		*busyUntil = max(*busyUntil, arrival) + time.Duration(sizeBytes)*time.Second/time.Duration(bytesPerSecond)
		return *busyUntil
	}
	return max(reserve(cmp.Or(sender.EgressBytesPerSecond, sender.BytesPerSecond), &sender.uplinkBusyUntil), reserve(receiver.BytesPerSecond, &receiver.downlinkBusyUntil))
}

// limitNextPacket makes the first unsent packet, which is due, wait for its turn on the limited links.
// It splits off what exceeds one turn.
func (c *Conn) limitNextPacket() {
	sender, receiver := c.Host(), c.peer.Host()
	if c.unsent[0].hasHadTurn || sender.EgressBytesPerSecond == 0 && sender.BytesPerSecond == 0 && receiver.BytesPerSecond == 0 {
		return
	}
	if first := c.unsent[0]; len(first.data) > turnBytes {
		rest := first
		rest.data = first.data[turnBytes:]
		rest.offset += turnBytes
		c.unsent[0].data = first.data[:turnBytes]
		c.unsent = slices.Insert(c.unsent, 1, rest)
	}
	next := &c.unsent[0]
	next.hasHadTurn = true
	next.arrival = reserveLinks(sender, receiver, c.network.scheduler.Now(), len(next.data))
}
