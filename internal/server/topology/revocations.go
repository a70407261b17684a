package topology

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const peerTimeout = 2 * time.Second

var errListUnavailable = errors.New("no valid copy is available")

// listSource returns an unverified revocation list, or nil.
type listSource func(name string) []byte

func (t *Tracker) listAllSources() []listSource {
	return []listSource{t.loadRevocationList, t.readRevocationList, t.fetchRevocationList}
}

func (t *Tracker) loadRevocationList(name string) []byte { return t.Store.LoadRevocationList(name) }

func (t *Tracker) readRevocationList(name string) []byte {
	entries, err := t.Registry.Read(registry.RevocationStream(name), 1, 1, t.SelectRegistryTimeout())
	if err != nil || len(entries) == 0 {
		return nil
	}
	return entries[0].Value
}

func (t *Tracker) fetchRevocationList(name string) []byte {
	return fetchRevocationListFrom(t.Snapshot().ListAnsweringPeers(), name)
}

func fetchRevocationListFrom(peers []*Peer, name string) []byte {
	request := transport.EncodeJSON(protocol.RevocationListRequest{Name: name})
	for _, peer := range peers {
		if body, err := peer.Reads.Call(context.Background(), protocol.TypeRevocationList, request, nil, peerTimeout); err == nil {
			return body.Bytes // The garbage collector frees it.
		}
	}
	return nil
}

// attachRevocationLists takes each list of m from the current map, or else from the first
// source that has it. The first source is the store, and unstored came from the others.
func (t *Tracker) attachRevocationLists(m *cluster.Map, sources []listSource) (attached *cluster.Map, unstored []*cluster.RevocationList, err error) {
	current := t.Snapshot().Map
	attached, err = m.AttachRevocationLists(func(name string) (*cluster.RevocationList, error) {
		if list := current.FindRevocationList(name); list != nil {
			return list, nil
		}
		for index, source := range sources {
			list, err := cluster.DecodeRevocationList(name, source(name))
			if err != nil {
				continue
			}
			if index > 0 {
				unstored = append(unstored, list)
			}
			return list, nil
		}
		return nil, errListUnavailable
	})
	return attached, unstored, err
}

// findUnstoredLists returns the attached lists of m of which the store has no valid copy.
func (t *Tracker) findUnstoredLists(m *cluster.Map) (lists []*cluster.RevocationList) {
	for _, name := range m.RevocationLists {
		if t.loadRevocationList(name) == nil {
			lists = append(lists, m.FindRevocationList(name))
		}
	}
	return lists
}

func (t *Tracker) storeRevocationLists(lists []*cluster.RevocationList) (err error) {
	for _, list := range lists {
		err = errors.Join(err, t.Store.PutRevocationList(list.Name, list.Encode()))
	}
	return err
}

// publishRevocationList succeeds also if the registry has the list, because its name determines its content.
func (t *Tracker) publishRevocationList(list *cluster.RevocationList) error {
	_, err := t.Registry.Append(registry.RevocationStream(list.Name), registry.Entry{Number: 1, Value: list.Encode()}, t.SelectRegistryTimeout())
	if err != nil {
		return fmt.Errorf("store revocation list %s: %w", list.Name, err)
	}
	return nil
}

// restoreRevocationLists precedes the restoration of m to a registry that was rolled back.
func (t *Tracker) restoreRevocationLists(m *cluster.Map) error {
	for _, name := range m.RevocationLists {
		if err := t.publishRevocationList(m.FindRevocationList(name)); err != nil {
			return err
		}
	}
	return nil
}

// CompactRevocations commits a map whose recent revocations have moved to lists. It does
// nothing if they are few, or if another change takes the next version.
func (t *Tracker) CompactRevocations() error {
	if err := t.RefreshMap(); err != nil {
		return err
	}
	current := t.Snapshot().Map
	if len(current.RevokedTokens) < cluster.MaxRecentRevocations {
		return nil
	}
	next, added := current.CompactRevocations()
	for _, list := range added {
		if err := t.publishRevocationList(list); err != nil {
			return err
		}
	}
	_, err := t.CommitMap(next)
	return err
}
