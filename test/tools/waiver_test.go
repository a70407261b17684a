//go:build tools

package tools_test

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// restartServers restarts the servers of a cluster of one chain, and deletes paths meanwhile.
func restartServers(t *testing.T, cluster *clustertest.HTTPCluster, paths []string) {
	servers := []string{"server-0", "server-1", "server-2"}
	for _, name := range servers {
		testutil.RequireNoError(t, cluster.Kill(name))
	}
	for _, path := range paths {
		testutil.RequireNoError(t, os.RemoveAll(path))
	}
	for _, name := range servers {
		testutil.RequireNoError(t, cluster.Restart(name))
	}
}

// loseObjects loses what storeLost stores, together with its names, and waives that. What storeKept stores afterwards remains.
func loseObjects(t *testing.T, cluster *clustertest.HTTPCluster, storeLost, storeKept func()) {
	listFiles := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(cluster.Directory(), "server-*/disk-*", pattern))
		testutil.RequireNoError(t, err)
		return paths
	}
	restartServers(t, cluster, nil)
	cluster.WaitForRecovery(t)
	earlierLogs := listFiles("logs/*")
	restartServers(t, cluster, nil)
	cluster.WaitForRecovery(t)
	storeLost()
	lostLogs := slices.DeleteFunc(listFiles("logs/*"), func(path string) bool { return slices.Contains(earlierLogs, path) })
	restartServers(t, cluster, nil)
	cluster.WaitForRecovery(t)
	storeKept()
	restartServers(t, cluster, append(lostLogs, listFiles("catalog-*")...))
	testutil.WaitUntilTrue(t, "the loss is waived", func() bool {
		command := exec.Command(clustertest.BuildExecutable(t), "admin", "declare-lost", "range", "0", "--waive-proof")
		command.Env = append(os.Environ(), "CHAINSTORE_ENDPOINTS="+strings.Join(cluster.Endpoints(), ","))
		output, err := command.Output()
		return err == nil && strings.Contains(string(output), "is waived")
	})
	cluster.WaitForRecovery(t)
}

func TestToolsAfterAWaiver(t *testing.T) {
	t.Parallel()
	s := startS3Suite(t, localcluster.Config{Chains: 1})
	script, err := filepath.Abs("testdata/check_waiver.py")
	testutil.RequireNoError(t, err)
	runStep := func(arguments string) {
		t.Helper()
		r := recipe{tool: arguments, language: "sh", code: s.setup + `"$PYTHON" "$SCRIPT" ` + arguments}
		testutil.RequireNoError(t, r.run(t, slices.Concat(s.variables, []string{
			"S3_URL=" + s.cluster.FormatS3URL(0), "CHAINSTORE_URL=" + s.cluster.URL, "PYTHON=" + findPython(t), "SCRIPT=" + script,
		})...))
	}
	// The second array is created after the first waiver, which says nothing about the second loss.
	for _, name := range []string{"first", "second"} {
		runStep("create_arrays " + name)
		loseObjects(t, s.cluster, func() { runStep("write_last_chunks " + name) }, func() { runStep("write_first_chunks " + name) })
		runStep("check_lost_chunks " + name)
	}
	runStep("repair_array first")
	runStep("check_new_arrays new")
	for _, request := range []struct {
		method, key, userAgent string
		expectedStatus         int
	}{
		{http.MethodGet, "first/v3/c/7", "", http.StatusConflict},
		{http.MethodGet, "no-metadata/c/0/0", "", http.StatusConflict},
		{http.MethodGet, "no-metadata.zarr/0.0", "", http.StatusConflict},
		{http.MethodGet, "samples/7", "", http.StatusConflict},
		{http.MethodHead, "samples/7", "aiobotocore", http.StatusNotFound},
		{http.MethodHead, "no-metadata/0.0", "aiobotocore", http.StatusConflict},
		{http.MethodHead, "first/v3/c/7", "", http.StatusNotFound},
		{http.MethodGet, "first/v3/.zattrs", "", http.StatusNotFound},
		{http.MethodGet, "first/v3/c/7/", "", http.StatusNotFound},
	} {
		httpRequest, err := http.NewRequestWithContext(t.Context(), request.method, s.cluster.FormatS3URL(0)+"/lab/"+request.key, nil)
		testutil.RequireNoError(t, err)
		httpRequest.Header.Set("User-Agent", request.userAgent)
		response, err := http.DefaultClient.Do(httpRequest)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		if response.StatusCode != request.expectedStatus {
			t.Errorf("status = %d, expected %+v", response.StatusCode, request)
		}
	}
	s.runEachTool(t, func(t *testing.T, tool s3Tool) {
		s.requireSteps(t, tool, tool.name, "write", "read")
		if slices.Contains(tool.otherSteps, "check") {
			s.requireSteps(t, tool, tool.name, "check")
		}
	})
	checkSlowListings(t, s.cluster)
}

// checkSlowListings delays listings beyond the start of their responses. One of the two servers is not the tail, and must wait.
func checkSlowListings(t *testing.T, cluster *clustertest.HTTPCluster) {
	const pauseDuration = 3 * time.Second
	for index, pausedServers := range [][]string{{"server-1", "server-2"}, {"server-0", "server-2"}} {
		var group sync.WaitGroup
		for _, name := range pausedServers {
			testutil.RequireNoError(t, cluster.Signal(name, syscall.SIGSTOP))
			group.Go(func() {
				time.Sleep(pauseDuration)
				if err := cluster.Signal(name, syscall.SIGCONT); err != nil {
					t.Error(err)
				}
			})
		}
		defer group.Wait()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.FormatS3URL(index)+"/lab?list-type=2&prefix=first/v3/", nil)
		testutil.RequireNoError(t, err)
		request.Header.Set("User-Agent", "aiobotocore")
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		testutil.RequireNoError(t, errors.Join(err, response.Body.Close()))
		var listing struct{ KeyCount int }
		testutil.RequireNoError(t, xml.Unmarshal(body, &listing))
		isFlagged := response.Header.Get("X-Has-Unidentified-Loss") != "" || bytes.Contains(body, []byte("<!-- has_unidentified_loss -->"))
		if listing.KeyCount != 5 || !isFlagged {
			t.Errorf("listing = %v %s, expected 5 keys and the flag", response.Header, body)
		}
		group.Wait()
		cluster.WaitForRecovery(t)
	}
}
