package objectstore_test

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/testing/storetest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestDirectoryConforms(t *testing.T) {
	storetest.CheckConformance(t, objectstore.NewDirectory(t.TempDir()))
}

func TestDirectoryMustExist(t *testing.T) {
	root := filepath.Join(t.TempDir(), "unmounted")
	store := objectstore.NewDirectory(root)
	_, getErr := store.Get(t.Context(), "a/b", 0, 0)
	for _, err := range []error{store.Put(t.Context(), "a/b", strings.NewReader("x")), getErr, store.List(t.Context(), "a/", nil)} {
		if !errors.Is(err, protocol.InvalidArgument) || !strings.Contains(err.Error(), "does not exist") {
			t.Errorf("error = %v, expected that the store does not exist", err)
		}
	}
	if _, err := os.Stat(root); err == nil {
		t.Error("Put has created the store")
	}
}

func startMockBucket(t *testing.T, timeout time.Duration, handler http.HandlerFunc) objectstore.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := objectstore.NewS3(objectstore.S3Config{
		Location: "s3://bucket/prefix", Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "id", SecretAccessKey: "secret", Timeout: timeout,
	})
	testutil.RequireNoError(t, err)
	return store
}

func TestS3NamesTheCauseOfARefusal(t *testing.T) {
	for _, testCase := range []struct {
		status         int
		code, fragment string
		expected       protocol.Code
	}{
		{http.StatusInsufficientStorage, "XMinioStorageFull", "is full", protocol.NoSpace},
		{http.StatusBadRequest, "XMinioAdminBucketQuotaExceeded", "is full", protocol.NoSpace},
		{http.StatusForbidden, "QuotaExceeded", "is full", protocol.NoSpace},
		{http.StatusForbidden, "SignatureDoesNotMatch", "refuses the credentials", protocol.PermissionDenied},
		{http.StatusForbidden, "RequestTimeTooSkewed", "the cause", protocol.Unavailable},
		{http.StatusForbidden, "InvalidObjectState", "archived storage class", protocol.Unavailable},
		{http.StatusNotFound, "NoSuchBucket", "does not exist", protocol.InvalidArgument},
		{http.StatusBadRequest, "Other", "the cause", protocol.Unavailable},
	} {
		store := startMockBucket(t, 0, func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(testCase.status)
			fmt.Fprintf(response, "<Error><Code>%s</Code><Message>the cause</Message></Error>", testCase.code)
		})
		if err := store.Put(t.Context(), "key", strings.NewReader("x")); !errors.Is(err, testCase.expected) || !strings.Contains(err.Error(), testCase.fragment) {
			t.Errorf("%s: Put = %v, expected %v with %q", testCase.code, err, testCase.expected, testCase.fragment)
		}
	}
}

func TestS3CallsAnObjectUnreadableOnlyIfItKeepsFailingWhileAnotherIsRead(t *testing.T) {
	const always = 1000
	refuse := func(status int, code string) func(http.ResponseWriter) {
		return func(response http.ResponseWriter) {
			response.WriteHeader(status)
			fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
		}
	}
	breakOff := func(response http.ResponseWriter) {
		response.Header().Set("Content-Length", "100")
		fmt.Fprint(response, "start")
	}
	for name, testCase := range map[string]struct {
		fail                       func(http.ResponseWriter)
		failureCount               int32
		failsEveryObject, expected bool
	}{
		"damaged":             {refuse(http.StatusServiceUnavailable, "SlowDownRead"), always, false, true},
		"damaged in its body": {breakOff, always, false, true},
		"denied":              {refuse(http.StatusForbidden, "AccessDenied"), always, false, true},
		"broken connection":   {breakOff, 1, false, false},
		"throttled":           {refuse(http.StatusServiceUnavailable, "SlowDown"), always, false, false},
		"outage":              {refuse(http.StatusInternalServerError, "InternalError"), always, true, false},
		"revoked credentials": {refuse(http.StatusForbidden, "AccessDenied"), always, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failureCount atomic.Int32
			store := startMockBucket(t, 0, func(response http.ResponseWriter, request *http.Request) {
				response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
				isAffected := strings.HasSuffix(request.URL.Path, "/chunk") || testCase.failsEveryObject && failureCount.Load() > 0
				if isAffected && failureCount.Add(1) <= testCase.failureCount {
					testCase.fail(response)
				} else {
					fmt.Fprint(response, "content")
				}
			})
			readObject := func(key string) error {
				body, err := store.Get(t.Context(), key, 0, 0)
				if err == nil {
					defer body.Close()
					_, err = io.ReadAll(body)
				}
				return err
			}
			testutil.RequireNoError(t, readObject("generation"))
			if err := readObject("chunk"); protocol.ClassifyRead(err) != protocol.ReadUnknown || errors.Is(err, objectstore.ErrUnreadable) != testCase.expected {
				t.Errorf("error = %v, expected an unknown result, and is_unreadable=%t", err, testCase.expected)
			}
		})
	}
}

func TestS3FindsAnUnreadableObjectAfterItsFirstOneIsDeleted(t *testing.T) {
	var isDeleted atomic.Bool
	store := startMockBucket(t, 0, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		if name := path.Base(request.URL.Path); name == "chunk" {
			response.WriteHeader(http.StatusForbidden)
		} else if name == "old" && isDeleted.Swap(true) {
			response.WriteHeader(http.StatusNotFound)
		}
	})
	var err error
	for _, key := range []string{"old", "chunk", "new", "chunk"} {
		var body io.ReadCloser
		if body, err = store.Get(t.Context(), key, 0, 0); err == nil {
			body.Close()
		}
	}
	if !errors.Is(err, objectstore.ErrUnreadable) {
		t.Errorf("error = %v, expected %v", err, objectstore.ErrUnreadable)
	}
}

func TestS3DeletesAnAbsentObject(t *testing.T) {
	store := startMockBucket(t, 0, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusNotFound)
		fmt.Fprint(response, "<Error><Code>NoSuchKey</Code></Error>")
	})
	testutil.RequireNoError(t, store.Delete(t.Context(), "key"))
}

func TestS3RefusesAResponseThatIgnoresTheRange(t *testing.T) {
	store := startMockBucket(t, 0, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		fmt.Fprint(response, "the whole object")
	})
	if _, err := store.Get(t.Context(), "key", 4, 5); !errors.Is(err, protocol.Unavailable) || !strings.Contains(err.Error(), "Range") {
		t.Errorf("Get = %v, expected an error that names the header", err)
	}
}

func TestS3SendsTheChecksumThatObjectLockNeeds(t *testing.T) {
	store := startMockBucket(t, 0, func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		sum := md5.Sum(body)
		switch {
		case request.URL.Query().Has("uploads"):
			fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case request.Method == http.MethodPost:
			fmt.Fprint(response, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
		case request.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]):
			response.WriteHeader(http.StatusBadRequest)
		}
	})
	for _, sizeBytes := range []int{1, 17 << 20} {
		testutil.RequireNoError(t, store.Put(t.Context(), "key", strings.NewReader(strings.Repeat("x", sizeBytes))))
	}
}

func TestS3RequestWithoutProgressFails(t *testing.T) {
	released := make(chan struct{})
	defer close(released)
	store := startMockBucket(t, 50*time.Millisecond, func(http.ResponseWriter, *http.Request) { <-released })
	_, getErr := store.Get(t.Context(), "key", 0, 0)
	for _, err := range []error{store.Put(t.Context(), "key", strings.NewReader("x")), getErr, store.List(t.Context(), "a/", nil), store.Delete(t.Context(), "key")} {
		if !errors.Is(err, protocol.Unavailable) || !strings.Contains(err.Error(), "timeout") {
			t.Errorf("error = %v, expected a timeout", err)
		}
	}
}

func TestNewS3RefusesAnInvalidLocation(t *testing.T) {
	for _, config := range []objectstore.S3Config{
		{Location: "s3://", Endpoint: "http://127.0.0.1:1"}, {Location: "s3://bucket"}, {Location: "s3://bucket", Endpoint: "127.0.0.1:1"},
		{Location: "s3://bucket", Endpoint: "https://s3.eu-west-1.amazonaws.com", Region: "us-east-1"},
		{Location: "s3://bucket", Endpoint: "http://127.0.0.1:1/bucket"}, {Location: "s3://bucket", Endpoint: "http://id:secret@127.0.0.1:1"},
	} {
		if _, err := objectstore.NewS3(config); !errors.Is(err, protocol.InvalidArgument) || strings.Contains(err.Error(), "secret") {
			t.Errorf("NewS3(%+v) = %v, expected %v without a secret", config, err, protocol.InvalidArgument)
		}
	}
}
