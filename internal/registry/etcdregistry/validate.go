package etcdregistry

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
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

// checkEntries applies checkPairs and checkOrigin to a page.
func (c *Client) checkEntries(response *etcdserverpb.RangeResponse, damage error) error {
	return cmp.Or(c.checkPairs(response.Header, response.Kvs, damage), c.checkOrigin(response.Header, len(response.Kvs) == 0))
}

// checkPairs fails a node that returns a damaged entry: etcd does not checksum its database.
// If every node does so, the caller gets the entry, and its decoder reports the cause.
// damage is nil, or what the caller has already found.
func (c *Client) checkPairs(header *etcdserverpb.ResponseHeader, pairs []*mvccpb.KeyValue, damage error) error {
	for _, pair := range pairs {
		damage = cmp.Or(damage, ValidatePair(pair))
	}
	if damage != nil {
		return &unconfirmedError{damage, confirmationGroup{header.GetClusterId(), len(c.endpoints)}}
	}
	return nil
}

// checkLastEntry fails if page, the answer to request, reaches the end of stream without the entry
// that latest names. A damaged key removes its entry from the range.
func (c *Client) checkLastEntry(stream string, request *etcdserverpb.RangeRequest, page, latest *etcdserverpb.RangeResponse) error {
	if page.More || len(latest.Kvs) == 0 {
		return nil
	}
	number, err := parseNumber(stream, string(latest.Kvs[0].Value))
	if err != nil {
		return err
	}
	key, _ := c.formatEntryRange(stream, number)
	if bytes.Compare(key, request.Key) < 0 || len(page.Kvs) > 0 && bytes.Equal(page.Kvs[len(page.Kvs)-1].Key, key) {
		return nil
	}
	return newLatestNumberError(number)
}

func newLatestNumberError(number uint64) error {
	return fmt.Errorf("its latest number is %d, which is not that of its last entry", number)
}

// ValidatePair applies registry.ValidateEntry if pair is an entry of any cluster. Any other pair must be a latest number.
func ValidatePair(pair *mvccpb.KeyValue) error {
	_, suffix, isEntry := strings.Cut(string(pair.GetKey()), "/entries/")
	if !isEntry {
		if !bytes.Contains(pair.GetKey(), []byte("/latest/")) {
			return fmt.Errorf("key %q names neither an entry nor a latest number", pair.GetKey())
		}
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

// KeyValidator checks all keys of one revision of a node. The zero value expects the first page.
type KeyValidator struct {
	// expectedNumbers maps the latest key of a stream to the number of its last entry, until that key is seen.
	expectedNumbers map[string]string
}

// ValidatePage takes the pages in key order. Beyond ValidatePair, it requires that each
// stream has a latest number, which is that of its last entry.
func (v *KeyValidator) ValidatePage(page *etcdserverpb.RangeResponse) error {
	if v.expectedNumbers == nil {
		v.expectedNumbers = map[string]string{}
	}
	for _, pair := range page.Kvs {
		if err := ValidatePair(pair); err != nil {
			return err
		}
		key := string(pair.Key)
		if prefix, suffix, isEntry := strings.Cut(key, "/entries/"); isEntry {
			v.expectedNumbers[prefix+"/latest/"+path.Dir(suffix)] = strings.TrimLeft(path.Base(suffix), "0")
			continue
		}
		if expected := v.expectedNumbers[key]; string(pair.Value) != expected {
			return fmt.Errorf("key %q has value %q, expected %q", key, pair.Value, expected)
		}
		delete(v.expectedNumbers, key)
	}
	if !page.More && len(v.expectedNumbers) > 0 {
		return fmt.Errorf("the keys %q are missing", slices.Sorted(maps.Keys(v.expectedNumbers)))
	}
	return nil
}
