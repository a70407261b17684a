package objectstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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
		{Location: "s3://bucket", Endpoint: "http://127.0.0.1:1/bucket"}, {Location: "s3://bucket", Endpoint: "http://id:secret@127.0.0.1:1"},
	} {
		if _, err := objectstore.NewS3(config); !errors.Is(err, protocol.InvalidArgument) || strings.Contains(err.Error(), "secret") {
			t.Errorf("NewS3(%+v) = %v, expected %v without a secret", config, err, protocol.InvalidArgument)
		}
	}
}
