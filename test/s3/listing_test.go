//go:build long

package s3_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

type listPage struct {
	IsTruncated                       bool
	NextMarker, NextContinuationToken string
	Contents                          []struct{ Key, ETag string }
	CommonPrefixes                    []struct{ Prefix string }
}

type listQuery struct {
	prefix, delimiter, after string
	pageLength               int
	isVersion2               bool
}

// listKeys returns all pages. A common prefix has a NUL appended, which keeps its position.
func (c caller) listKeys(t *testing.T, bucket string, query listQuery) (keys []string, pageCount int) {
	t.Helper()
	parameters := url.Values{"prefix": {query.prefix}, "delimiter": {query.delimiter}, "encoding-type": {"url"}, "max-keys": {fmt.Sprint(cmp.Or(query.pageLength, 1000))}}
	if query.isVersion2 {
		parameters.Set("list-type", "2")
		parameters.Set("start-after", query.after)
	} else {
		parameters.Set("marker", query.after)
	}
	decodeKey := func(encoded string) string {
		key, err := url.QueryUnescape(encoded)
		testutil.RequireNoError(t, err)
		return key
	}
	for page := (listPage{IsTruncated: true}); page.IsTruncated; pageCount++ {
		page = listPage{}
		c.withServer(pageCount%6).send(t, "GET", bucket+"?"+parameters.Encode(), nil).decode(t, &page)
		start := len(keys)
		for _, object := range page.Contents {
			keys = append(keys, decodeKey(object.Key))
		}
		for _, common := range page.CommonPrefixes {
			keys = append(keys, decodeKey(common.Prefix)+"\x00")
		}
		slices.Sort(keys[start:])
		if count := len(keys) - start; count > cmp.Or(query.pageLength, 1000) || page.IsTruncated && count == 0 {
			t.Fatalf("%+v: a page has %d entries", query, count)
		}
		if query.isVersion2 {
			parameters.Set("continuation-token", page.NextContinuationToken)
		} else {
			parameters.Set("marker", decodeKey(page.NextMarker))
		}
	}
	return keys, pageCount
}

// computeListing is the model of ListObjects.
func computeListing(keys []string, query listQuery) (listed []string) {
	for _, key := range keys {
		rest, hasPrefix := strings.CutPrefix(key, query.prefix)
		mark := ""
		if before, _, isCollapsed := strings.Cut(rest, query.delimiter); isCollapsed && query.delimiter != "" {
			key = query.prefix + before + query.delimiter
			mark = "\x00"
		}
		if hasPrefix && key > query.after {
			listed = append(listed, key+mark)
		}
	}
	slices.Sort(listed)
	return slices.Compact(listed)
}

func (c caller) putKeys(t *testing.T, bucket string, keys []string) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, key := range keys {
		group.Go(func() error {
			return c.send(t, "PUT", s3utils.EncodePath(bucket+"/"+key), nil).expect(t, "200").bodyError
		})
	}
	testutil.RequireNoError(t, group.Wait())
}

// The keys lie around the lengths from which a marker's stored name is shortened.
func testLongMarkers(t *testing.T, c caller, bucket string) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, seed))
	stem := "d/" + strings.Repeat("k", 955-len(bucket))
	segments := []string{"a", " ", "~", "é", "\U0010FFFF", strings.Repeat("x", 11), strings.Repeat("x", 19)}
	keys := []string{stem + strings.Repeat("y", 1024-len(bucket+"/"+stem+"/")) + "/"}
	for len(keys) < 80 {
		key := stem
		for range 1 + random.IntN(7) {
			key += segments[random.IntN(len(segments))] + []string{"", "/"}[random.IntN(2)]
		}
		if len(bucket+"/"+key) <= 1024 {
			keys = append(keys, key)
		}
	}
	longest := s3utils.EncodePath(bucket + "/" + keys[0])
	c.send(t, "HEAD", longest, nil).expect(t, "404")
	c.putKeys(t, bucket, keys)
	c.send(t, "HEAD", longest, nil).expect(t, "200")
	drawKeyStart := func() string {
		characters := []rune(keys[random.IntN(len(keys))])
		return string(characters[:[]int{0, 2, len(characters) - random.IntN(len(characters)-len(stem)+3)}[min(random.IntN(8), 2)]])
	}
	for index := range 90 {
		query := listQuery{prefix: drawKeyStart(), delimiter: []string{"", "/", "/", "~", "a/"}[index%5], pageLength: []int{2, 7, 1000}[index%3], isVersion2: index%2 == 0}
		if random.IntN(2) == 0 {
			query.after = drawKeyStart()
		}
		if actual, _ := c.listKeys(t, bucket, query); !slices.Equal(actual, computeListing(keys, query)) {
			t.Fatal(strings.ReplaceAll(fmt.Sprintf("seed=%d %+v lists %q, expected %q", seed, query, actual, computeListing(keys, query)), stem, "STEM"))
		}
	}
}

func testListingMatchesModel(t *testing.T, c caller, bucket string) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, seed))
	segments := []string{"a", " ", "a-b", "a+", "é", "0", "\U0010FFFF"}
	var keys []string
	for range 120 {
		var key string
		for range 1 + random.IntN(3) {
			key += segments[random.IntN(len(segments))] + "/"
		}
		if random.IntN(3) > 0 {
			key = strings.TrimSuffix(key, "/")
		}
		keys = append(keys, key)
	}
	c.send(t, "PUT", bucket, nil).expect(t, "200")
	c.putKeys(t, bucket, keys)
	drawKeyStart := func() string {
		characters := []rune(keys[random.IntN(len(keys))])
		return string(characters[:random.IntN(len(characters)+1)])
	}
	for index := range 150 {
		query := listQuery{prefix: drawKeyStart(), delimiter: []string{"", "/", "/", "-", "a/"}[index%5], pageLength: []int{1, 3, 1000}[index%3], isVersion2: index%2 == 0}
		if random.IntN(2) == 0 {
			query.after = drawKeyStart()
		}
		if actual, _ := c.listKeys(t, bucket, query); !slices.Equal(actual, computeListing(keys, query)) {
			t.Fatalf("seed=%d %+v lists %q, expected %q", seed, query, actual, computeListing(keys, query))
		}
	}
	var page listPage
	c.send(t, "GET", bucket+"?max-keys=1", nil).decode(t, &page)
	if len(page.Contents) != 1 || page.Contents[0].ETag != formatMD5Tag(nil) {
		t.Errorf("page = %+v, expected one key with the MD5 of no bytes", page)
	}
	c.send(t, "PUT", bucket+"/z%EF%BF%BF", nil).expect(t, "400 InvalidArgument")
	// An earlier release has accepted the parts of that name.
	var part client.Part
	testutil.RequireNoError(t, part.UnmarshalBinary(c.encodeUnwrittenPart(t, bucket, []byte("ACGT"))))
	_, err := c.cluster.Client.ComposeObject(t.Context(), bucket+"/z\uFFFF", []client.Part{part}, 0, client.SHA256{1})
	testutil.RequireNoError(t, err)
	c.send(t, "GET", bucket+"?prefix=z&encoding-type=url", nil).expect(t, "200")
	for _, query := range []string{"prefix=z", "max-keys=-1", "list-type=2&continuation-token=%21", "prefix=%FF", "delimiter=%FF"} {
		c.send(t, "GET", bucket+"?"+query, nil).expect(t, "400 InvalidArgument")
	}
}

// With another delimiter than "/", a page must end after a bounded number of common prefixes that are too long to read.
func testLongCommonPrefixes(t *testing.T, c caller, bucket string) {
	var keys []string
	for index := range 18 * 260 {
		keys = append(keys, fmt.Sprintf("%02d-%d", index%18, index))
	}
	c.putKeys(t, bucket, keys)
	query := listQuery{delimiter: "-", isVersion2: true}
	if actual, pageCount := c.listKeys(t, bucket, query); !slices.Equal(actual, computeListing(keys, query)) || pageCount != 2 {
		t.Errorf("%d pages list %q, expected 2 pages with 18 prefixes", pageCount, actual)
	}
	if actual, pageCount := c.listKeys(t, bucket, listQuery{}); !slices.Equal(actual, computeListing(keys, listQuery{})) || pageCount != 5 {
		t.Errorf("%d pages list %d keys, expected 5 pages with %d", pageCount, len(actual), len(keys))
	}
}

func (c caller) listBuckets(t *testing.T, query string) (names []string, token string) {
	t.Helper()
	var result struct {
		Names             []string `xml:"Buckets>Bucket>Name"`
		ContinuationToken string
	}
	c.send(t, "GET", "?"+query, nil).decode(t, &result)
	return result.Names, result.ContinuationToken
}

func testBuckets(t *testing.T, c caller, bucket string) {
	c.send(t, "HEAD", bucket, nil).expect(t, "404")
	for _, query := range []string{"?list-type=2", "?location", "?versioning"} {
		c.send(t, "GET", bucket+query, nil).expect(t, "404 NoSuchBucket")
	}
	for range 2 {
		c.send(t, "PUT", bucket, []byte("<CreateBucketConfiguration><LocationConstraint>eu-west-1</LocationConstraint></CreateBucketConfiguration>")).expect(t, "200")
	}
	c.send(t, "HEAD", bucket, nil).expect(t, "200")
	c.send(t, "GET", bucket+"?location", nil).expect(t, "200")
	c.send(t, "HEAD", bucket+"/"+strings.Repeat("k", 1020-len(bucket))+"/", nil).expect(t, "404")
	if actual, _ := c.listKeys(t, bucket, listQuery{}); len(actual) > 0 {
		t.Errorf("a new bucket lists %q", actual)
	}
	c.cluster.PutObject(t, bucket+"2/a", nil)
	c.cluster.PutObject(t, bucket+"3", nil)
	c.send(t, "HEAD", bucket+"2", nil).expect(t, "200")

	if actual, _ := c.listBuckets(t, "prefix="+bucket); !slices.Equal(actual, []string{bucket, bucket + "2"}) {
		t.Errorf("buckets = %q, expected the created and the implicit one", actual)
	}
	first, token := c.listBuckets(t, "max-buckets=1&prefix="+bucket)
	second, _ := c.listBuckets(t, "max-buckets=1&prefix="+bucket+"&continuation-token="+token)
	if !slices.Equal(slices.Concat(first, second), []string{bucket, bucket + "2"}) {
		t.Errorf("pages = %q and %q, expected one bucket each", first, second)
	}
	if actual, _ := c.listBuckets(t, "prefix=."); len(actual) > 0 {
		t.Errorf("buckets = %q, expected none that starts with a dot", actual)
	}
}
