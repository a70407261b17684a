//go:build tools

// Package tools_test runs the recipes of docs/tools.md and docs/s3.md against clusters of real
// processes. It needs the programs that .ci/install-tools installs.
package tools_test

import (
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

// fewRetries makes rclone report a permanent failure sooner.
var fewRetries = []string{"RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=2"}

func TestOpenCluster(t *testing.T) {
	t.Parallel()
	f := createFixture(t)
	recipes, _ := loadRecipes(t, f)
	cluster := clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1})
	f.upload(t, cluster)

	t.Run("healthy", func(t *testing.T) { expectSuccess(t, recipes, "URL="+cluster.URL) })
	t.Run("other commands", func(t *testing.T) { testOtherCommands(t, f, recipes, "URL="+cluster.URL) })
	t.Run("path prefix", func(t *testing.T) { testPathPrefix(t, recipes, cluster) })
	t.Run("refused", func(t *testing.T) { runWithFaults(t, recipes, refuseResponse, cluster, "/reads.bam", "/chunked/c/1/1") })
	t.Run("cut off", func(t *testing.T) { runWithFaults(t, recipes, cutOffResponse, cluster, "/reads.bam", "/chunked/c/1/1") })
	listers := []recipe{findRecipe(recipes, "rclone"), findRecipe(recipes, "zarr")}
	t.Run("listing refused", func(t *testing.T) { runWithFaults(t, listers, refuseResponse, cluster, "/images.zarr/") })
	t.Run("listing cut off", func(t *testing.T) { runWithFaults(t, listers, cutOffResponse, cluster, "/images.zarr/") })
	t.Run("tails killed", func(t *testing.T) { testKilledTails(t, recipes, cluster) })
}

func TestSecureCluster(t *testing.T) {
	t.Parallel()
	f := createFixture(t)
	_, recipes := loadRecipes(t, f)
	cluster := clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1, Secure: true})
	f.upload(t, cluster)
	listVariables := func(scope string) []string {
		return append([]string{"URL=" + cluster.URL, "CA_FILE=" + cluster.CAFile(), "TOKEN_FILE=" + writeReadToken(t, cluster, scope)}, fewRetries...)
	}

	expectSuccess(t, recipes, listVariables("lab1")...)
	testOtherCommands(t, f, recipes, listVariables("lab1")...)
	for _, recipe := range recipes {
		if recipe.run(t, listVariables("lab")...) == nil {
			t.Errorf("%s succeeded with a token of another scope", recipe.tool)
		}
	}
}

func expectSuccess(t *testing.T, recipes []recipe, variables ...string) {
	t.Helper()
	for _, recipe := range recipes {
		if err := recipe.run(t, variables...); err != nil {
			t.Error(err)
		}
	}
}

// testPathPrefix runs the recipes through a proxy that serves the cluster below a path.
func testPathPrefix(t *testing.T, recipes []recipe, cluster *clustertest.HTTPCluster) {
	target, err := url.Parse(cluster.URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewServer(http.StripPrefix("/proxy/store", &httputil.ReverseProxy{
		Rewrite:  func(request *httputil.ProxyRequest) { request.SetURL(target) },
		ErrorLog: log.New(io.Discard, "", 0),
	}))
	defer proxy.Close()
	expectSuccess(t, recipes, "URL="+proxy.URL+"/proxy/store")
}

// testKilledTails kills the tails while every tool runs in a loop.
func testKilledTails(t *testing.T, recipes []recipe, cluster *clustertest.HTTPCluster) {
	var isKilled atomic.Bool
	var warmedUp, loops sync.WaitGroup
	for _, recipe := range recipes {
		warmedUp.Add(1)
		loops.Go(func() {
			for runCount, isLast := 0, false; !isLast; runCount++ {
				isLast = isKilled.Load()
				if err := recipe.run(t, "URL="+cluster.URL); err != nil {
					t.Logf("a failure is allowed during the fail-over: %v", err)
				}
				if runCount == 0 {
					warmedUp.Done()
				}
			}
		})
	}
	warmedUp.Wait()
	func() {
		defer loops.Wait()
		defer isKilled.Store(true)
		cluster.KillTails(t)
	}()
	expectSuccess(t, recipes, "URL="+cluster.URL)
}

// refuseResponse and cutOffResponse imitate the two ways in which a server reports trouble.
func refuseResponse(response *http.Response) {
	response.StatusCode = http.StatusServiceUnavailable
	response.Header = http.Header{}
	response.ContentLength = -1
	response.Body = io.NopCloser(strings.NewReader(`{"error":"unavailable","message":"injected"}`))
}

func cutOffResponse(response *http.Response) {
	keptBytes := min(response.ContentLength/2, 1<<20)
	if response.Request.Method != http.MethodHead {
		response.Body = io.NopCloser(io.MultiReader(io.LimitReader(response.Body, keptBytes), iotest.ErrReader(errors.New("injected"))))
	}
}

// runWithFaults runs each recipe through a proxy that damages every response for
// a path that ends in one of pathSuffixes.
func runWithFaults(t *testing.T, recipes []recipe, damageResponse func(*http.Response), cluster *clustertest.HTTPCluster, pathSuffixes ...string) {
	target, err := url.Parse(cluster.URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) },
		ModifyResponse: func(response *http.Response) error {
			for _, suffix := range pathSuffixes {
				if strings.HasSuffix(response.Request.URL.Path, suffix) {
					damageResponse(response)
				}
			}
			return nil
		},
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
	})
	defer proxy.Close()
	for _, recipe := range recipes {
		// A tool that resumes after each cut may still succeed; run then checks its output.
		if err := recipe.run(t, append([]string{"URL=" + proxy.URL}, fewRetries...)...); err != nil {
			t.Logf("failed as expected: %.200v", err)
		}
	}
}
