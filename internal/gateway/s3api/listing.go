package s3api

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"strings"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const storageClass = "STANDARD"

// owner is that of every bucket and object.
var owner = &ownerElement{ID: "chainstore", DisplayName: "chainstore"}

type ownerElement struct{ ID, DisplayName string }

type objectElement struct {
	Key, LastModified, ETag string
	Size                    int64
	Owner                   *ownerElement
	StorageClass            string
}

type prefixElement struct{ Prefix string }

// listResult is the response to both versions of ListObjects.
type listResult struct {
	XMLName               xml.Name
	Name, Prefix          string
	Marker                *string
	NextMarker            string `xml:",omitempty"`
	StartAfter            string `xml:",omitempty"`
	ContinuationToken     string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	KeyCount              *int
	MaxKeys               int
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	IsTruncated           bool
	Contents              []objectElement
	CommonPrefixes        []prefixElement
}

func (h *handler) listObjectsV1(x *exchange) error { return x.sendListing(h.buildListingV1) }

func (h *handler) listObjectsV2(x *exchange) error { return x.sendListing(h.buildListingV2) }

// sendListing keeps s3fs from its read timeout, which its walk takes for an empty directory.
// A failure after the white space has begun aborts the response.
func (x *exchange) sendListing(build func(*exchange) (document any, err error)) error {
	if x.mayBeS3FS() {
		err := x.sendSlowResult(func() (any, error) { return build(x) })
		x.AcceptsLateError = false
		return err
	}
	document, err := build(x)
	if err != nil {
		return err
	}
	return sendXML(x.Exchange, document)
}

func (h *handler) buildListingV1(x *exchange) (any, error) {
	marker := x.query.Get("marker")
	result, lastKey, err := h.listObjects(x, marker, owner)
	if err != nil {
		return nil, err
	}
	result.Marker = new(x.encodeKey(marker))
	if result.IsTruncated {
		result.NextMarker = x.encodeKey(lastKey)
	}
	return result, nil
}

func (h *handler) buildListingV2(x *exchange) (any, error) {
	after, err := x.parseContinuationToken()
	if err != nil {
		return nil, err
	}
	var shownOwner *ownerElement
	if x.query.Get("fetch-owner") == "true" {
		shownOwner = owner
	}
	result, lastKey, err := h.listObjects(x, cmp.Or(after, x.query.Get("start-after")), shownOwner)
	if err != nil {
		return nil, err
	}
	result.StartAfter = x.encodeKey(x.query.Get("start-after"))
	result.ContinuationToken = x.query.Get("continuation-token")
	result.KeyCount = new(len(result.Contents) + len(result.CommonPrefixes))
	if result.IsTruncated {
		result.NextContinuationToken = formatContinuationToken(lastKey)
	}
	return result, nil
}

func formatContinuationToken(after string) string {
	return base64.RawURLEncoding.EncodeToString([]byte(after))
}

func (x *exchange) parseContinuationToken() (after string, err error) {
	decoded, err := base64.RawURLEncoding.DecodeString(x.query.Get("continuation-token"))
	if err != nil {
		return "", protocol.Errorf(protocol.InvalidArgument, "continuation-token %.100q is not from a listing", x.query.Get("continuation-token"))
	}
	return string(decoded), nil
}

// listObjects returns the page of keys that are greater than after.
func (h *handler) listObjects(x *exchange, after string, shownOwner *ownerElement) (result listResult, lastKey string, err error) {
	root := x.bucket + "/"
	query := keyQuery{prefix: root + x.query.Get("prefix"), after: root + after, delimiter: x.query.Get("delimiter")}
	if !utf8.ValidString(query.delimiter) {
		return result, "", protocol.Errorf(protocol.InvalidArgument, "delimiter %.100q is not valid UTF-8", query.delimiter)
	}
	query.limit, err = x.parsePageLength("max-keys")
	if err := cmp.Or(err, x.Principal.AuthorizeListing(query.prefix), x.Memory.GrowTo(frontend.ListingBytes)); err != nil {
		return result, "", err
	}
	page, isTruncated, err := h.listPage(x.Context, query)
	if err == nil && len(page) == 0 {
		// A mistyped bucket must not look empty, or a sync would delete the local copy.
		err = h.checkBucket(x)
	}
	if err != nil {
		return result, "", err
	}
	result = listResult{
		XMLName: formatRootName("ListBucketResult"), Name: x.bucket, Prefix: x.encodeKey(x.query.Get("prefix")), MaxKeys: query.limit,
		Delimiter: x.encodeKey(query.delimiter), EncodingType: x.query.Get("encoding-type"), IsTruncated: isTruncated,
	}
	for _, found := range page {
		lastKey = strings.TrimPrefix(found.Name, root)
		key := x.encodeKey(lastKey)
		switch {
		case strings.ContainsAny(key, "\uFFFE\uFFFF"):
			return result, "", protocol.Errorf(protocol.InvalidArgument, "XML cannot hold the key %+q; list with encoding-type=url", lastKey)
		case found.isPrefix:
			result.CommonPrefixes = append(result.CommonPrefixes, prefixElement{key})
		default:
			result.Contents = append(result.Contents, objectElement{key, formatTime(found.Time), formatEntityTag(found.Object), frontend.SelectListedSize(found.Object), shownOwner, storageClass})
		}
	}
	return result, lastKey, nil
}

func (x *exchange) encodeKey(key string) string {
	if x.query.Has("encoding-type") {
		return frontend.EscapePath(key)
	}
	return key
}
