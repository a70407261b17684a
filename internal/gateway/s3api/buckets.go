package s3api

// A bucket exists if it has an object or a marker, or if the caller's token has a scope in it.

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const maxBucketPageEntries = 10_000

// locationTimeout bounds the search for the bucket in getLocation.
const locationTimeout = 10 * time.Second

// checkBucket fails with noSuchBucket if x.bucket is proven absent.
func (h *handler) checkBucket(x *exchange) error { return h.checkBucketContext(x.Context, x) }

func (h *handler) checkBucketContext(ctx context.Context, x *exchange) error {
	if x.hasScopeInBucket() {
		return nil
	}
	page, _, err := h.listPage(ctx, keyQuery{prefix: x.bucket + "/", limit: 1})
	if err == nil && len(page) == 0 {
		return protocol.Errorf(noSuchBucket, "The specified bucket does not exist")
	}
	return err
}

// createBucket stores the bucket's marker, so that it exists while it is empty. A repeated call succeeds.
func (h *handler) createBucket(x *exchange) error {
	var configuration struct {
		LocationConstraint string
		Others             []struct{ XMLName xml.Name } `xml:",any"`
	}
	if err := x.readXML(&configuration); err != nil {
		return err
	}
	if len(configuration.Others) > 0 {
		return protocol.Errorf(notImplemented, "the element %.100q of a bucket's configuration is not supported", configuration.Others[0].XMLName.Local)
	}
	x.Header.Set("Location", "/"+frontend.EscapePath(x.bucket))
	if x.Principal.AuthorizeName(x.bucket) != nil {
		// The bucket exists for this caller, whose scope is only a part of it.
		return nil
	}
	_, err := h.Client.PutObject(x.Context, formatStoredName(x.bucket+"/"), strings.NewReader(""))
	return err
}

// getLocation answers with the empty location, which is us-east-1. s3fs takes any answer for the bucket's existence.
// minio-go asks before any other request, so an outage of the listing, which needs every chain, must not fail it.
func (h *handler) getLocation(x *exchange) error {
	ctx, cancel := context.WithTimeout(x.Context, locationTimeout)
	defer cancel()
	if err := h.checkBucketContext(ctx, x); err != nil && !errors.Is(err, protocol.Unavailable) && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return sendXML(x.Exchange, struct{ XMLName xml.Name }{formatRootName("LocationConstraint")})
}

// getVersioning answers that versioning was never enabled.
func (h *handler) getVersioning(x *exchange) error {
	if err := h.checkBucket(x); err != nil {
		return err
	}
	return sendXML(x.Exchange, struct{ XMLName xml.Name }{formatRootName("VersioningConfiguration")})
}

type bucketElement struct{ Name, CreationDate string }

func (h *handler) listBuckets(x *exchange) error {
	limit, limitError := x.parseInteger("max-buckets", maxBucketPageEntries, 1, maxBucketPageEntries)
	after, err := x.parseContinuationToken()
	if err := cmp.Or(limitError, err, x.Memory.GrowTo(frontend.ListingBytes)); err != nil {
		return err
	}
	query := keyQuery{prefix: x.query.Get("prefix"), after: after, delimiter: "/", limit: limit}
	page, isTruncated, err := h.listBucketPage(x, query)
	if err != nil {
		return err
	}
	result := struct {
		XMLName           xml.Name
		Owner             *ownerElement
		Buckets           struct{ Bucket []bucketElement }
		ContinuationToken string `xml:",omitempty"`
		Prefix            string `xml:",omitempty"`
	}{XMLName: formatRootName("ListAllMyBucketsResult"), Owner: owner, Prefix: query.prefix}
	for _, found := range page {
		// An object whose name has one segment is in no bucket.
		if bucket, isBucket := strings.CutSuffix(found.Name, "/"); isBucket && validateBucket(bucket) == nil {
			result.Buckets.Bucket = append(result.Buckets.Bucket, bucketElement{bucket, formatTime(time.Unix(0, 0))})
		}
	}
	if isTruncated && !x.query.Has("max-buckets") {
		// A client that does not ask for pages would take this one for all.
		return protocol.Errorf(invalidRequest, "there are more than %d top-level names; list them with max-buckets", limit)
	}
	if isTruncated {
		result.ContinuationToken = formatContinuationToken(page[len(page)-1].Name)
	}
	return sendXML(x.Exchange, result)
}

// listBucketPage returns top-level names. A token with scopes gets only their buckets.
func (h *handler) listBucketPage(x *exchange, query keyQuery) (page []entry, isTruncated bool, err error) {
	if strings.Contains(query.prefix, "/") {
		return nil, false, nil
	}
	if len(x.Principal.Scopes) == 0 {
		return h.listPage(x.Context, query)
	}
	for _, bucket := range x.listScopeBuckets() {
		if name := bucket + "/"; name > query.after && strings.HasPrefix(name, query.prefix) {
			page = append(page, entry{client.Object{Name: name}, true})
		}
	}
	slices.SortFunc(page, func(a, b entry) int { return cmp.Compare(a.Name, b.Name) })
	return page[:min(len(page), query.limit)], len(page) > query.limit, nil
}
