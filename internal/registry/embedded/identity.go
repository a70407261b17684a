package embedded

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// peersHeader carries the addresses in Config.Peers, in the answers to both steps of a probe.
const peersHeader = "chainstore-registry-peers"

func (c *Config) listPeerAddresses() (addresses []string) {
	for _, peer := range c.Peers {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}

// readRegistryID returns the etcd cluster ID of the stored member, or "" if that cannot be read.
func (d *dataDirectory) readRegistryID() string {
	var metadata etcdserverpb.Metadata
	if encoded, _, err := d.readWAL(); err != nil || proto.Unmarshal(encoded, &metadata) != nil {
		return ""
	}
	return types.ID(metadata.GetClusterID()).String()
}

// readWAL reads what etcd would replay. It tolerates a torn last record.
func (d *dataDirectory) readWAL() (metadata []byte, lastIndex uint64, err error) {
	// etcd's decoder panics on some invalid records, since their checksum does not cover their type.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("decode the WAL in %s: %v", d.etcdPath(), cause)
		}
	}()
	snapshot, err := d.readLatestSnapshot()
	if err != nil {
		return nil, 0, err
	}
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(d.etcdPath()), snapshot)
	if err != nil {
		return nil, 0, err
	}
	defer log.Close()
	metadata, _, entries, err := log.ReadAll()
	return metadata, snapshot.GetIndex() + uint64(len(entries)), err
}

// checkSameRegistry fails if another cluster's node has taken over the address of peer.
// Names prove nothing, because every deployment uses the same ones.
func (n *node) checkSameRegistry(peer *peerState) error {
	own := n.ownPeer()
	switch {
	case n.Credentials != nil: // The handshake has proved the cluster.
	case peer.registryID != "" && peer.registryID == n.directory.registryID:
	case len(peer.configuredAddresses) > 0:
		if !slices.Contains(peer.configuredAddresses, own.Address) {
			return fmt.Errorf("it belongs to another registry: its --peers are %q, without %s", peer.configuredAddresses, own.Address)
		}
	// A member without a quorum reveals only its membership.
	case slices.ContainsFunc(peer.members, func(member membership.Member) bool { return own.ownsAnyURL(member.PeerURLs) }):
	default:
		for _, member := range peer.members {
			if !slices.ContainsFunc(n.Peers, func(configured Peer) bool { return configured.ownsAnyURL(member.PeerURLs) }) {
				return fmt.Errorf("it belongs to another registry: its member at %q is not in --peers", member.PeerURLs)
			}
		}
	}
	return nil
}
