package etcdregistry

import (
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestKeyValidatorComparesLatestNumbersWithEntries(t *testing.T) {
	c := &Client{keyPrefix: "/chainstore/v1/test"}
	buildEntry := func(stream string, number uint64) *mvccpb.KeyValue {
		key, _ := c.formatEntryRange(stream, number)
		return &mvccpb.KeyValue{Key: key}
	}
	latest := &mvccpb.KeyValue{Key: c.formatLatestKey("a"), Value: []byte("20")}
	for name, testCase := range map[string]struct {
		pairs   []*mvccpb.KeyValue
		isValid bool
	}{
		"intact":                {[]*mvccpb.KeyValue{buildEntry("a", 10), buildEntry("a", 20), latest}, true},
		"damaged number":        {[]*mvccpb.KeyValue{buildEntry("a", 10), buildEntry("a", 30), latest}, false},
		"damaged stream name":   {[]*mvccpb.KeyValue{buildEntry("a", 20), buildEntry("c", 10), latest}, false},
		"missing entry":         {[]*mvccpb.KeyValue{latest}, false},
		"missing latest number": {[]*mvccpb.KeyValue{buildEntry("a", 20)}, false},
	} {
		var validator KeyValidator
		var err error
		for index := 0; index < len(testCase.pairs) && err == nil; index++ {
			err = validator.ValidatePage(&etcdserverpb.RangeResponse{Kvs: testCase.pairs[index : index+1], More: index+1 < len(testCase.pairs)})
		}
		if (err == nil) != testCase.isValid {
			t.Errorf("%s: error = %v, expected valid=%t", name, err, testCase.isValid)
		}
	}
}
