package simulation

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// collisionMask is a multiple of the CRC-64 polynomial, so an XOR with it at any offset keeps a checksum.
var collisionMask = binary.LittleEndian.AppendUint64([]byte{1}, uint64(checksum.Compute([]byte{1})^checksum.Compute([]byte{0})))

// appendCollisions repeats each acknowledged key with other bytes of the same length and checksum.
// No fault hides a record any more, so each must be refused.
func (s *simulation) appendCollisions(c *clientHost) error {
	isChecked := map[record.Digest]bool{}
	for _, o := range s.operations {
		key := record.ComputeKey(o.Name, o.Key)
		if o.Key == "" || o.Error != "" || o.Length < uint64(len(collisionMask)) || isChecked[key] {
			continue
		}
		isChecked[key] = true
		payload := history.GeneratePayload(o.Seed, o.Length)
		changed := payload[s.Random.IntN(len(payload)-len(collisionMask)+1):]
		subtle.XORBytes(changed, changed, collisionMask)
		if actual := checksum.Compute(payload); actual != o.Checksum {
			return fmt.Errorf("colliding payload has checksum %v, expected %v", actual, o.Checksum)
		}
		s.counters["recovery: key repeated with a colliding payload"]++
		receipt, err := c.client.Append(context.Background(), o.Name, payload, client.WithIdempotencyKey(o.Key))
		if !errors.Is(err, protocol.InvalidArgument) {
			return errors.Join(fmt.Errorf("P1: key %q with other bytes of equal checksum got receipt %+v, expected invalid_argument", o.Key, receipt), err)
		}
	}
	return nil
}
