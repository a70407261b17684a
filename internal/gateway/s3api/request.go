package s3api

import (
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const optionPrefix = "x-amz-"

// exchange adds what S3 reads from a request. Its Name is BUCKET/KEY.
type exchange struct {
	*frontend.Exchange
	bucket, key string
	// path is the decoded path of the request. literalName is Name, but with each unencoded "+" kept.
	path, literalName string
	// query has one value for each parameter.
	query url.Values
	// options holds the x-amz-* headers by lower-case name. A presigned URL has them in its query.
	options map[string]string
	// signer is nil on a cluster without credentials.
	signer *signer
}

func parseRequest(shared *frontend.Exchange) (_ *exchange, err error) {
	request := shared.Request
	x := &exchange{Exchange: shared, options: map[string]string{}}
	x.path, _, _ = decodeName(findRawPath(request.URL)) // net/http has validated the path.
	root := ""
	// Every name below localhost resolves, so a client can use the virtual-hosted style there.
	if bucket, isVirtual := strings.CutSuffix((&url.URL{Host: request.Host}).Hostname(), ".localhost"); isVirtual {
		root = "/" + bucket
	}
	x.Name = strings.TrimPrefix(root+x.path, "/")
	x.literalName = strings.TrimPrefix(root+request.URL.Path, "/")
	x.bucket, x.key, _ = strings.Cut(x.Name, "/")

	if x.query, err = url.ParseQuery(request.URL.RawQuery); err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "the query is malformed: %v", err)
	}
	for name, values := range x.query {
		if len(values) > 1 {
			return nil, protocol.Errorf(protocol.InvalidArgument, "query parameter %.100q has %d values, expected one", name, len(values))
		}
		if isOption(name) {
			x.options[strings.ToLower(name)] = values[0]
		}
	}
	x.dropPlaceholderChecksum()
	for name, values := range request.Header {
		if isOption(name) {
			x.options[strings.ToLower(name)] = strings.Join(values, ",")
		}
	}
	return x, nil
}

func isOption(name string) bool {
	return len(name) > len(optionPrefix) && strings.EqualFold(name[:len(optionPrefix)], optionPrefix)
}

func (x *exchange) selectTarget() target {
	switch {
	case x.key != "":
		return targetObject
	case x.Name != "":
		return targetBucket
	}
	return targetService
}

// checkTarget checks that the bucket or the object is valid, and that the caller's scopes reach it.
func (x *exchange) checkTarget() error {
	switch x.selectTarget() {
	case targetObject:
		return x.checkObjectName(x.Name)
	case targetBucket:
		if err := validateBucket(x.bucket); err != nil || x.hasScopeInBucket() {
			return err
		}
		return x.Principal.AuthorizeName(x.bucket)
	}
	return nil
}

func (x *exchange) checkObjectName(name string) error {
	bucket, _, _ := strings.Cut(name, "/")
	if err := validateBucket(bucket); err != nil {
		return err
	}
	if len(name) > record.MaxNameBytes {
		return protocol.Errorf(keyTooLong, "the bucket and the key have %d bytes, the limit is %d", len(name), record.MaxNameBytes)
	}
	if err := protocol.ValidateName(strings.TrimSuffix(name, "/")); err != nil {
		return err
	}
	return x.Principal.AuthorizeName(name)
}

func validateBucket(bucket string) error {
	if protocol.ValidateName(bucket) != nil || bucket+"/" == client.SystemDirectory {
		return protocol.Errorf(invalidBucketName, "bucket %.100q is reserved, or is not a valid segment of a name", bucket)
	}
	return nil
}

// listScopeBuckets returns the buckets that the caller's scopes name, in order.
func (x *exchange) listScopeBuckets() (buckets []string) {
	for _, scope := range x.Principal.Scopes {
		bucket, _, _ := strings.Cut(scope, "/")
		buckets = append(buckets, bucket)
	}
	slices.Sort(buckets)
	return slices.Compact(buckets)
}

func (x *exchange) hasScopeInBucket() bool { return slices.Contains(x.listScopeBuckets(), x.bucket) }

// parseInteger returns the query parameter called name, or fallback if it is absent.
func (x *exchange) parseInteger(name string, fallback, minimum, maximum int) (int, error) {
	if !x.query.Has(name) {
		return fallback, nil
	}
	value, err := frontend.ParseQueryInteger(x.query, name, int64(minimum), int64(maximum))
	return int(value), err
}

// parsePageLength returns the query parameter called name, which is at most maxPageEntries.
func (x *exchange) parsePageLength(name string) (int, error) {
	length, err := x.parseInteger(name, maxPageEntries, 0, math.MaxInt32)
	return min(length, maxPageEntries), err
}
