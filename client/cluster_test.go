package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func TestLongReadSpansBlobs(t *testing.T) {
	c, prefix := connectTest(t)
	var expected []byte
	var last client.Receipt
	sizes := []int{1, 4096, client.MaxBlobBytes, 70_000, client.MaxBlobBytes - 1}
	for _, sizeBytes := range sizes {
		data := client.GenerateBytes(sizeBytes)
		receipt, err := c.Append(t.Context(), prefix, data, client.Pinned())
		requireSuccess(t, err)
		expected, last = append(expected, data...), receipt
	}
	size, err := c.FileSize(t.Context(), last.File)
	requireSuccess(t, err)
	chunks, err := client.CollectChunks(c.ListChunks(t.Context(), last.File))
	if err != nil || size != int64(len(expected)) || len(chunks) != len(sizes) || chunks[len(sizes)-1].Checksum != last.Checksum {
		t.Fatalf("size=%d chunks=%+v error=%v, expected %d bytes in %d chunks", size, chunks, err, len(expected), len(sizes))
	}
	if actual, err := c.Read(t.Context(), last.File, 3, size-4); err != nil || !bytes.Equal(actual, expected[3:size-1]) {
		t.Errorf("Read returned %d other bytes, %v", len(actual), err)
	}
	var output bytes.Buffer
	client.ExpectCode(t, c.ReadTo(t.Context(), &output, last.File, 0, size+1), client.ErrUnwritten)
	if err := c.ReadTo(t.Context(), &output, last.File, 0, size); err != nil || !bytes.Equal(output.Bytes(), expected) {
		t.Errorf("ReadTo wrote %d other bytes, %v", output.Len(), err)
	}
}

func dropValue[T any](_ T, err error) error { return err }

func TestBadArgumentsHaveCodes(t *testing.T) {
	c, prefix := connectTest(t)
	ctx, data := t.Context(), []byte("frame")
	receipt, err := c.Append(ctx, prefix, data)
	requireSuccess(t, err)
	file, err := protocol.ParseFileName(receipt.File)
	requireSuccess(t, err)
	file.Counter += 1000
	testCases := map[string]struct {
		actual   error
		expected client.Code
	}{
		"no endpoints":         {dropValue(client.New(client.Config{})), client.ErrInvalidArgument},
		"endpoint lacks port":  {dropValue(client.New(client.Config{Endpoints: []string{"localhost"}})), client.ErrInvalidArgument},
		"empty blob":           {dropValue(c.Append(ctx, prefix, nil)), client.ErrInvalidArgument},
		"oversized blob":       {dropValue(c.Append(ctx, prefix, make([]byte, client.MaxBlobBytes+1))), client.ErrTooLarge},
		"bad prefix":           {dropValue(c.Append(ctx, "a/../b", data)), client.ErrInvalidArgument},
		"wrong checksum":       {dropValue(c.Append(ctx, prefix, data, client.WithChecksum(1))), client.ErrChecksumMismatch},
		"empty key":            {dropValue(c.Append(ctx, prefix, data, client.WithIdempotencyKey(""))), client.ErrInvalidArgument},
		"negative reservation": {dropValue(c.Reserve(ctx, prefix, -1)), client.ErrInvalidArgument},
		"negative write":       {dropValue(c.Write(ctx, receipt.File, -1, data)), client.ErrInvalidArgument},
		"write to a bad name":  {dropValue(c.Write(ctx, prefix, 0, data)), client.ErrInvalidArgument},
		"negative read":        {dropValue(c.Read(ctx, receipt.File, 0, -1)), client.ErrInvalidArgument},
		"overflowing read":     {dropValue(c.Read(ctx, receipt.File, 1, math.MaxInt64)), client.ErrInvalidArgument},
		"huge read":            {dropValue(c.Read(ctx, receipt.File, 0, math.MaxInt64)), client.ErrUnwritten},
		"read of a bad name":   {dropValue(c.Read(ctx, prefix, 0, 1)), client.ErrUnwritten},
		"size of unused file":  {dropValue(c.FileSize(ctx, file.String())), client.ErrUnwritten},
		"listing of non-UTF-8": {dropValue(client.CollectObjects(c.ListObjects(ctx, "\xff"))), client.ErrInvalidArgument},
		"absent object":        {dropValue(c.StatObject(ctx, prefix)), client.ErrNotFound},
		"unknown chain":        {dropValue(c.Epochs(ctx, 2)), client.ErrInvalidArgument},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) { client.ExpectCode(t, testCase.actual, testCase.expected) })
	}
}

func TestObjectsOfEveryShape(t *testing.T) {
	c, prefix := connectTest(t)
	inlineBytes, deepLayout := manifest.DefaultLayout.InlineBytes, manifest.Layout{InlineBytes: 10, BlobBytes: 1000, RootPointers: 2, IndexPointers: 3}
	testCases := []struct {
		name      string
		layout    manifest.Layout
		sizeBytes int
	}{
		{"empty", manifest.DefaultLayout, 0},
		{"inline", manifest.DefaultLayout, inlineBytes},
		{"one blob", manifest.DefaultLayout, inlineBytes + 1},
		{"exactly two blobs", manifest.DefaultLayout, 2 * client.MaxBlobBytes},
		{"three blobs", manifest.DefaultLayout, 2*client.MaxBlobBytes + 1},
		{"indirect", deepLayout, 100_500},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			c.SetObjectLayout(testCase.layout)
			name, content, size := prefix+"/"+testCase.name, client.GenerateBytes(testCase.sizeBytes), testCase.sizeBytes
			expected, err := c.PutObject(t.Context(), name, bytes.NewReader(content), client.ExpectChecksum(client.ComputeChecksum(content)))
			requireSuccess(t, err)
			for _, r := range [][2]int{{0, size}, {size / 3, size / 2}, {size, 0}} {
				if actual, err := client.ReadObjectRange(t, c, name, r[0], r[1]); err != nil || !bytes.Equal(actual, content[r[0]:r[0]+r[1]]) {
					t.Errorf("range %v has %d other bytes, %v", r, len(actual), err)
				}
			}
			client.ExpectCode(t, dropValue(client.ReadObjectRange(t, c, name, size, 1)), client.ErrInvalidArgument)
			if actual, err := c.PutObject(t.Context(), name, bytes.NewReader(content)); err != nil || actual != expected {
				t.Errorf("same bytes gave %+v, %v; expected %+v", actual, err, expected)
			}
			longer := io.MultiReader(bytes.NewReader(content), strings.NewReader("x"))
			client.ExpectCode(t, dropValue(c.PutObject(t.Context(), name, longer)), client.ErrWritten)
			if size > 0 {
				content[size/2] ^= 1
				client.ExpectCode(t, dropValue(c.PutObject(t.Context(), name, bytes.NewReader(content))), client.ErrWritten)
			}
			if actual, err := client.CollectObjects(c.ListObjects(t.Context(), name)); err != nil || !slices.Equal(actual, []client.Object{expected}) {
				t.Errorf("listed %+v, %v; expected %+v", actual, err, expected)
			}
		})
	}
}

func TestOneOfRacingUploadsWins(t *testing.T) {
	c, prefix := connectTest(t)
	for round := range 10 {
		name, failures := fmt.Sprintf("%s/%d", prefix, round), make([]error, 4)
		generateContent := func(index int) []byte { return client.GenerateBytes(round%2*100_000 + index) }
		var group sync.WaitGroup
		for index := range failures {
			racer, _ := connectTest(t)
			group.Go(func() {
				_, failures[index] = racer.PutObject(t.Context(), name, bytes.NewReader(generateContent(index)))
			})
		}
		group.Wait()
		winner := slices.Index(failures, nil)
		if losers := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, client.ErrWritten) }); winner < 0 || len(losers) != 3 {
			t.Fatalf("errors = %v, expected one success and ErrWritten otherwise", failures)
		}
		if actual, err := c.StatObject(t.Context(), name); err != nil || actual.Checksum != client.ComputeChecksum(generateContent(winner)) {
			t.Errorf("object = %+v, %v; expected the content of upload %d", actual, err, winner)
		}
	}
}

func TestObjectListingPagesAndCollapsesDirectories(t *testing.T) {
	c, prefix := connectTest(t)
	var names, directories []string
	for directory := range 25 {
		directories = append(directories, fmt.Sprintf("%s/%02d/", prefix, directory))
		var group sync.WaitGroup
		for index := range 100 {
			name := fmt.Sprintf("%s%02d", directories[directory], index)
			names = append(names, name)
			group.Go(func() {
				if _, err := c.PutObject(t.Context(), name, strings.NewReader(name)); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
	}
	expectNames := func(expected []string, options ...client.ListOption) {
		t.Helper()
		actual, err := client.CollectObjects(c.ListObjects(t.Context(), prefix+"/", options...))
		if err != nil || !slices.EqualFunc(actual, expected, func(object client.Object, name string) bool { return object.Name == name }) {
			t.Errorf("listed %d objects, %v; expected %d from %q", len(actual), err, len(expected), expected[0])
		}
	}
	expectNames(names)
	expectNames(names[1235:], client.StartAfter(names[1234]))
	expectNames(directories, client.Delimited())
	expectNames(directories[4:], client.Delimited(), client.StartAfter(directories[3]))
}

func TestKeyedAppendsOfManyClientsStoreOneBlob(t *testing.T) {
	c, prefix := connectTest(t)
	receipts, key := make([]client.Receipt, 8), client.WithIdempotencyKey("frame-1")
	var group sync.WaitGroup
	for index := range receipts {
		racer, _ := connectTest(t)
		group.Go(func() { receipts[index], _ = racer.Append(t.Context(), prefix, []byte("frame"), key) })
	}
	group.Wait()
	if _, err := c.Append(t.Context(), prefix, []byte("other"), key); err == nil || errors.Is(err, client.ErrUnavailable) {
		t.Errorf("same key with other bytes gave %v, expected a refusal", err)
	}
	files, err := client.CollectFiles(c.ListFiles(t.Context(), prefix))
	if expected := []client.File{{Name: receipts[0].File, Size: 5}}; err != nil || !slices.Equal(files, expected) || len(slices.Compact(receipts)) != 1 {
		t.Errorf("files=%+v error=%v receipts=%+v, expected one blob and one receipt", files, err, receipts)
	}
}

func TestFollowFindsWriteIntoOldHole(t *testing.T) {
	c, prefix := connectTest(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hole, err := c.Reserve(ctx, prefix, 4)
	requireSuccess(t, err)
	requireSuccess(t, dropValue(c.Append(ctx, prefix+"/0000.below", []byte("other prefix"))))
	requireSuccess(t, dropValue(c.Append(ctx, prefix, []byte("append"))))
	var actual []string
	for blob, err := range c.Cat(ctx, prefix, client.Follow()) {
		if errors.Is(err, context.Canceled) {
			break
		}
		requireSuccess(t, err)
		if actual = append(actual, string(blob.Data)); len(actual) == 1 {
			requireSuccess(t, dropValue(c.Write(ctx, hole.File, hole.Offset, []byte("hole"))))
		} else {
			cancel()
		}
	}
	if expected := []string{"append", "hole"}; !slices.Equal(actual, expected) {
		t.Errorf("blobs = %q, expected %q", actual, expected)
	}
}

func TestCatKeepsWritersInOrderAcrossHeadFailure(t *testing.T) {
	const writerCount, blobCount = 4, 300
	cluster := clustertest.Start(t, localcluster.Config{Chains: 2, RegistryNodes: 1})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	newClient := func() *client.Client {
		c, err := client.New(cluster.ClientConfig())
		requireSuccess(t, err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	c := newClient()
	reservation, err := c.Reserve(ctx, "camera", 1)
	requireSuccess(t, err)
	file, _ := protocol.ParseFileName(reservation.File)
	epochs, err := c.Epochs(ctx, int(file.Chain))
	requireSuccess(t, err)

	var group sync.WaitGroup
	defer group.Wait()
	for writer := range writerCount {
		c := newClient()
		group.Go(func() {
			for index := range blobCount {
				var err error
				if writer == 0 && index == blobCount/2 {
					err = cluster.Kill(epochs[len(epochs)-1].Head().Name)
				}
				if err = errors.Join(err, dropValue(c.Append(ctx, "camera", fmt.Append(nil, writer, index)))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for _, options := range [][]client.CatOption{{client.Follow()}, nil} {
		counts, total := make([]int, writerCount), 0
		for blob, err := range c.Cat(ctx, "camera", options...) {
			requireSuccess(t, err)
			writer, _ := strconv.Atoi(string(blob.Data[:1]))
			if expected := fmt.Sprint(writer, counts[writer]); string(blob.Data) != expected {
				t.Fatalf("blob = %q, expected %q", blob.Data, expected)
			}
			counts[writer]++
			total++
			if total == writerCount*blobCount && options != nil {
				break
			}
		}
		if total != writerCount*blobCount {
			t.Errorf("%d blobs, expected %d", total, writerCount*blobCount)
		}
	}
}

func TestDirectViewSendsOneRequest(t *testing.T) {
	c, prefix := connectTest(t)
	epochs, err := c.Epochs(t.Context(), 0)
	requireSuccess(t, err)
	current := epochs[len(epochs)-1]
	client.ExpectCode(t, dropValue(c.Direct(current.Head().Address, current.Epoch-1).Append(t.Context(), prefix, []byte("frame"))), client.ErrWrongEpoch)
	receipt, err := c.Direct(current.Head().Address, current.Epoch).Append(t.Context(), prefix, []byte("frame"))
	requireSuccess(t, err)
	client.ExpectCode(t, dropValue(c.Direct(current.Tail().Address, current.Epoch-1).FileSize(t.Context(), receipt.File)), client.ErrWrongEpoch)
	tail := c.Direct(current.Tail().Address, current.Epoch)
	requireSuccess(t, dropValue(tail.ReadReceipt(t.Context(), receipt)))
	if files, err := client.CollectFiles(tail.ListFiles(t.Context(), prefix)); err != nil || len(files) != 1 {
		t.Errorf("files = %+v, %v; expected %q", files, err, receipt.File)
	}
}

func TestAdministration(t *testing.T) {
	c, _ := connectTest(t)
	current, err := c.ClusterMap(t.Context())
	requireSuccess(t, err)
	next := current.Next()
	next.RevokedTokens = append(next.RevokedTokens, fmt.Sprint("token-", next.Version))
	requireSuccess(t, c.ChangeClusterMap(t.Context(), next))
	client.ExpectCode(t, c.ChangeClusterMap(t.Context(), current.Next()), client.ErrWritten)

	status, err := c.Status(t.Context())
	if err != nil || status.MapVersion != next.Version || len(status.Servers) != 6 || len(status.Registry) != 1 || !status.Chains[1].Writable {
		t.Errorf("status = %+v, %v; expected a healthy cluster with map version %d", status, err, next.Version)
	}
	results, err := c.Verify(t.Context(), nil)
	if err != nil || len(results) != 6 || slices.ContainsFunc(results, func(r client.VerifyResult) bool { return !r.Done || r.DamagedBytes > 0 }) {
		t.Errorf("results = %+v, %v; expected 6 intact replicas", results, err)
	}
}

func TestCredentials(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Chains: 1, RegistryNodes: 1, Secure: true})
	member, err := security.LoadCredentials(cluster.CredentialsDirectory("server-0"))
	requireSuccess(t, err)
	testCases := map[string]struct {
		change     func(*client.Config)
		isAccepted bool
	}{
		"token":              {func(*client.Config) {}, true},
		"member certificate": {func(c *client.Config) { c.TLS, c.Token = member.ClientTLS(), "" }, true},
		"no token":           {func(c *client.Config) { c.Token = "" }, false},
		"malformed token":    {func(c *client.Config) { c.Token = "malformed" }, false},
		"untrusted server":   {func(c *client.Config) { c.TLS = c.TLS.Clone(); c.TLS.RootCAs = nil }, false},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			config := cluster.ClientConfig()
			config.Timeout = 10 * time.Second
			testCase.change(&config)
			c, err := client.New(config)
			requireSuccess(t, err)
			defer c.Close()
			_, err = c.PutObject(t.Context(), name, bytes.NewReader(client.GenerateBytes(100_000)))
			if testCase.isAccepted {
				requireSuccess(t, errors.Join(err, dropValue(client.ReadObjectRange(t, c, name, 0, 100_000)), dropValue(c.Status(t.Context()))))
			} else {
				client.ExpectCode(t, err, client.ErrUnauthenticated)
			}
		})
	}
	// A TLS server closes a plaintext connection without a response.
	plaintext, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	requireSuccess(t, err)
	defer plaintext.Close()
	if _, err := plaintext.Status(t.Context()); errors.Is(err, context.DeadlineExceeded) || !strings.Contains(fmt.Sprint(err), "TLS settings") {
		t.Errorf("error without TLS = %v, expected a hint before the timeout", err)
	}
}
