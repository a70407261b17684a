//go:build long

package http_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

// feedLine is a frame, an object or a position.
type feedLine struct {
	Data           []byte
	Name, Position string
}

// expectFeed calls write with each of three numbers, requires one line for it, and returns the next position.
func (c caller) expectFeed(path string, firstNumber int, write func(text string)) string {
	c.t.Helper()
	write(fmt.Sprint(firstNumber))
	opened, err := c.openRequest(http.MethodGet, path, nil)
	testutil.RequireNoError(c.t, err)
	defer opened.Body.Close()
	lines := json.NewDecoder(opened.Body)
	for number := firstNumber; ; {
		var line feedLine
		testutil.RequireNoError(c.t, lines.Decode(&line))
		switch actual := string(line.Data) + strings.TrimPrefix(line.Name, "lab/run/"); {
		case line.Position != "" && number == firstNumber+3:
			return line.Position
		case line.Position != "":
		case actual != fmt.Sprint(number):
			c.t.Fatalf("line = %+v with status %d, expected number %d", line, opened.StatusCode, number)
		default:
			if number++; number < firstNumber+3 {
				write(fmt.Sprint(number))
			}
		}
	}
}

func TestFeedsResumeFromTheirPositions(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{Chains: 2, RegistryNodes: 1}))
	stream, err := c.Client.OpenStream(t.Context(), "lab/camera", client.StreamConfig{})
	testutil.RequireNoError(t, err)
	var framePosition, objectPosition string
	for firstNumber := 0; firstNumber < 9; firstNumber += 3 {
		framePosition = c.expectFeed("/v1/blobs/lab/camera?follow=true&position="+framePosition, firstNumber, func(text string) {
			testutil.RequireNoError(t, stream.WriteFrame([]byte(text)))
		})
		objectPosition = c.expectFeed("/v1/new-objects/lab/?position="+objectPosition, firstNumber, func(text string) {
			c.expectStatus(http.StatusCreated, http.MethodPut, "/v1/objects/lab/run/"+text, []byte("content"))
		})
	}
	testutil.RequireNoError(t, stream.Close())
	for _, path := range []string{
		"/v1/new-objects/other/?position=" + objectPosition, "/v1/new-objects/lab/?position=" + framePosition, "/v1/new-objects/lab/?position=x", "/v1/new-objects/lab",
		"/v1/blobs/lab/camera?follow=true&position=" + objectPosition, "/v1/blobs/lab/camera?position=" + framePosition,
	} {
		c.expectError(http.StatusBadRequest, "invalid_argument", http.MethodGet, path, nil)
	}
}

// TestRevokedSubscriberGetsNoLaterRecord revokes a token while the servers hold its requests.
func TestRevokedSubscriberGetsNoLaterRecord(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1, Secure: true}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config := c.ClientConfig()
	var tokenID string
	config.Token, tokenID = c.IssueToken(t, access.RoleRead, "lab")
	subscriber := clustertest.OpenClient(t, config)
	putObject := func(name string) {
		_, err := c.Client.PutObject(ctx, name, strings.NewReader("content"))
		testutil.RequireNoError(t, err)
	}
	putObject("lab/earlier")
	for event, err := range subscriber.WatchObjects(ctx, "lab/", client.WatchConfig{}) {
		if event.Name != "lab/earlier" {
			if !errors.Is(err, client.ErrUnauthenticated) {
				t.Errorf("event = %q, %v; expected unauthenticated", event.Name, err)
			}
			return
		}
		revokeToken(t, c, tokenID)
		// A revocation takes up to 5 s to reach every server.
		time.Sleep(6 * time.Second)
		putObject("lab/later")
	}
}

// TestIdleFollowersLeaveMemoryForUploadsAndListings opens more followers than fit into the pool. Each connection is a client.
func TestIdleFollowersLeaveMemoryForUploadsAndListings(t *testing.T) {
	t.Parallel()
	for path, followerCount := range map[string]int{"/v1/blobs/lab/camera?follow=true": 20, "/v1/new-objects/lab/": 150} {
		c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1}))
		responses, requestErrors := make([]*http.Response, followerCount), make([]error, followerCount)
		var requests sync.WaitGroup
		for index := range responses {
			requests.Go(func() { responses[index], requestErrors[index] = c.openRequest(http.MethodGet, path, nil) }) //nolint:bodyclose // Closed below.
		}
		requests.Wait()
		testutil.RequireNoError(t, errors.Join(requestErrors...))
		statusCounts := map[int]int{}
		for _, response := range responses {
			defer response.Body.Close()
			statusCounts[response.StatusCode]++
		}
		if statusCounts[http.StatusOK] == 0 || statusCounts[http.StatusTooManyRequests] == 0 || len(statusCounts) != 2 {
			t.Errorf("%s: statusCounts = %v, expected 200 and 429", path, statusCounts)
		}
		c.expectStatus(http.StatusCreated, http.MethodPut, "/v1/objects/other/large", make([]byte, 20<<20))
		for _, listingPath := range []string{"/v1/objects/other/", "/v1/blobs/other/camera"} {
			c.expectStatus(http.StatusOK, http.MethodGet, listingPath, nil)
		}
	}
}

// TestStalledBlobReadersLeaveMemoryForUploads opens more readers than fit into the pool, and reads none of their responses.
func TestStalledBlobReadersLeaveMemoryForUploads(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1}))
	for range 4 {
		c.expectStatus(http.StatusCreated, http.MethodPost, "/v1/append/lab/camera", make([]byte, 8<<20))
	}
	for status := http.StatusOK; status == http.StatusOK; {
		response, err := c.openRequest(http.MethodGet, "/v1/blobs/lab/camera", nil)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		if status = response.StatusCode; status != http.StatusOK && status != http.StatusTooManyRequests {
			t.Fatalf("status = %d, expected 200 or 429", status)
		}
	}
	c.expectStatus(http.StatusCreated, http.MethodPut, "/v1/objects/other/large", make([]byte, 20<<20))
	c.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/other/", nil)
	c.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/other/large", nil)
}
