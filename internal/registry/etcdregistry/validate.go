package etcdregistry

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/rivenmoor/chainstore/internal/registry"
)

// errNoClusterData is the failure of a node at an address that another registry may have taken over.
var errNoClusterData = errors.New("it has no data of this cluster")

// unconfirmedError accompanies a response that counts only once a group of nodes has given such a response.
type unconfirmedError struct {
	error
	group confirmationGroup
}

// confirmationGroup stands for requiredCount nodes of the etcd cluster registryID.
type confirmationGroup struct {
	registryID    uint64
	requiredCount int
}

// checkOrigin requires half of the nodes to confirm an empty response, unless it comes
// from the etcd cluster that gave the last accepted one.
func (c *Client) checkOrigin(header *etcdserverpb.ResponseHeader, isEmpty bool) error {
	if !isEmpty || header.GetClusterId() == c.registryID.Load() {
		return nil
	}
	return &unconfirmedError{errNoClusterData, confirmationGroup{header.GetClusterId(), (len(c.endpoints) + 1) / 2}}
}

// checkEntries fails a node that returns a damaged entry: etcd does not checksum its database.
// If every node does so, the caller gets the entry, and its decoder reports the cause.
func (c *Client) checkEntries(response *etcdserverpb.RangeResponse) error {
	for _, pair := range response.Kvs {
		if err := ValidatePair(pair); err != nil {
			return &unconfirmedError{err, confirmationGroup{response.Header.GetClusterId(), len(c.endpoints)}}
		}
	}
	return c.checkOrigin(response.Header, len(response.Kvs) == 0)
}

// ValidatePair applies registry.ValidateEntry if pair is an entry of any cluster.
func ValidatePair(pair *mvccpb.KeyValue) error {
	_, suffix, isEntry := strings.Cut(string(pair.GetKey()), "/entries/")
	if !isEntry {
		return nil
	}
	stream, streamError := url.PathUnescape(path.Dir(suffix))
	number, numberError := parseNumber(stream, path.Base(suffix))
	err := errors.Join(streamError, numberError)
	if err == nil {
		err = registry.ValidateEntry(stream, registry.Entry{Number: number, Value: pair.Value})
	}
	if err != nil {
		return fmt.Errorf("key %q: %w", pair.Key, err)
	}
	return nil
}
