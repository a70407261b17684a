//go:build long

package rules

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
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

func (s *script) listAllObjects(c *client.Client, options ...client.ListOption) (objects []client.Object) {
	s.Helper()
	for object, err := range c.ListObjects(context.Background(), "", options...) {
		s.requireNoError(err)
		objects = append(objects, object)
	}
	return objects
}

// laterTime is that of the superseding object of writeNameOnTwoChains. The other one has the Unix time 0.
var laterTime = time.Unix(1000, 0)

// writeNameOnTwoChains leaves a restored record of "object" on chain 0, and the one that supersedes it on chain 1, whose clocks are behind.
func (s *script) writeNameOnTwoChains(content string) (recipients []*machine) {
	for _, m := range s.machines {
		m.process.ClockOffset += time.Hour
	}
	s.sleep(observationDuration)
	shared, backup := s.storeObjectAndLoseItsLog()
	s.waiveLosses()
	recipients = s.handOverAllSlots()
	later := manifest.Manifest{Summary: manifest.Summary{Size: uint64(len(content)), Checksum: checksum.Compute([]byte(content)), UnixNanos: laterTime.UnixNano()}, Inline: []byte(content)}
	w := s.newWrite(record.KindAppend, "object", 0, string(later.Encode()))
	w.Kind, w.Attributes = record.KindObject, later.Append(nil)
	s.sendWriteToChain(recipients, w).expectReceipt()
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

func TestR8ListingByTimeDoesNotSelectASupersededRecord(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.writeNameOnTwoChains("the bytes of the later write")
		c := s.newClient()
		expectEqual(s, "count of earlier objects", len(s.listAllObjects(c, client.StoredBetween(time.Time{}, laterTime.Add(-time.Second)))), 0)
		expectEqual(s, "count of later objects", len(s.listAllObjects(c, client.StoredBetween(laterTime, time.Time{}))), 1)
	})
}

func TestR8ListingByTimeTransfersOnlyTheSelectedObjects(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.sendObjectWrite("object", "the manifest").expectReceipt()
		var page protocol.ListResponse
		query := protocol.Query{Kind: protocol.QueryObjects, IsBrief: true, Times: protocol.TimeSpan{First: 1, Last: 2}}
		s.requireNoError(page.Decode(s.sendQuery(query, true).expectReply()))
		expectEqual(s, "entry count", len(page.Entries), 0)
		expectEqual(s, "is_selective", page.IsSelective, true)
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
