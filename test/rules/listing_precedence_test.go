//go:build long

package rules

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// newClient returns the real client, on the script's host.
func (s *script) newClient() *client.Client {
	var config client.Config
	for _, m := range s.machines {
		config.Endpoints = append(config.Endpoints, m.host.Address)
	}
	opened, err := client.New(platform.Inject(config, s.control, s.sockets))
	s.requireNoError(err)
	return opened
}

func (s *script) listAllObjects(c *client.Client) (objects []client.Object) {
	s.Helper()
	for object, err := range c.ListObjects(context.Background(), "") {
		s.requireNoError(err)
		objects = append(objects, object)
	}
	return objects
}

// writeNameOnTwoChains leaves a restored record of "object" on chain 0, and the one that supersedes it on chain 1, whose clocks are behind.
func (s *script) writeNameOnTwoChains(content string) (recipients []*machine) {
	for _, m := range s.machines {
		m.process.ClockOffset += time.Hour
	}
	s.sleep(observationDuration)
	shared, backup := s.storeObjectAndLoseItsLog()
	s.waiveLosses()
	recipients = s.handOverAllSlots()
	s.sendWriteToChain(recipients, s.newWrite(record.KindObject, "object", 0, content)).expectReceipt()
	s.restoreLog(s.a, shared.epoch, backup)
	return recipients
}

func TestR8ListingDescribesTheRecordThatAReadReturns(t *testing.T) {
	t.Parallel()
	const content = "the bytes of the later write"
	runScript(t, func(s *script) {
		s.writeNameOnTwoChains(content)
		objects := s.listAllObjects(s.newClient())
		expectEqual(s, "object count", len(objects), 1)
		expectEqual(s, "size", objects[0].Size, int64(len(content)))
	})
}

func TestR8ListingDoesNotDescribeASupersededRecordInsteadOfALostOne(t *testing.T) {
	t.Parallel()
	const content = "the bytes of the later write"
	runScript(t, func(s *script) {
		recipients := s.writeNameOnTwoChains(content)
		for _, m := range recipients {
			path, offset := m.findPayload(content)
			for index := range int64(len(content)) {
				m.disks.FlipBit(path, offset+index)
			}
		}
		c := s.newClient()
		_, err := c.StatObject(context.Background(), "object")
		expectEqual(s, "the read answers data_lost", errors.Is(err, client.ErrDataLost), true)
		objects := s.listAllObjects(c)
		expectEqual(s, "object count", len(objects), 1)
		expectEqual(s, "object", objects[0], client.Object{Name: "object", IsUnreadable: true})
	})
}
