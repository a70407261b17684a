//go:build long

package http_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const lossHeader = "X-Has-Unidentified-Loss"

// restartWithout restarts every server, and deletes paths meanwhile.
func (c caller) restartWithout(paths []string) {
	servers := []string{"server-0", "server-1", "server-2"}
	for _, name := range servers {
		testutil.RequireNoError(c.t, c.Kill(name))
	}
	for _, path := range paths {
		testutil.RequireNoError(c.t, os.RemoveAll(path))
	}
	for _, name := range servers {
		testutil.RequireNoError(c.t, c.Restart(name))
	}
	c.transport.CloseIdleConnections()
}

func (c caller) listDiskFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Directory(), "server-*/disk-*", pattern))
	testutil.RequireNoError(c.t, err)
	return paths
}

func (c caller) runCommand(arguments ...string) (exitCode int, stdout, stderr string) {
	command := exec.Command(clustertest.BuildExecutable(c.t), arguments...)
	command.Env = append(os.Environ(), "CHAINSTORE_ENDPOINTS="+strings.Join(c.Endpoints(), ","))
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		testutil.RequireNoError(c.t, err)
	}
	return command.ProcessState.ExitCode(), output.String(), errorOutput.String()
}

func TestEveryInterfaceFlagsAWaivedLoss(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, S3: true}))
	c.PutObject(t, "lab/lost", []byte("lost"))
	lost := c.expectReceipt("POST", "/v1/append/camera", []byte("first "))
	c.expectHeader(c.expectStatus(http.StatusNotFound, "GET", "/v1/objects/lab/absent", nil), lossHeader, "")
	lostPaths := c.listDiskFiles("logs/*")
	c.restartWithout(nil)
	c.WaitForRecovery(t)
	c.PutObject(t, "lab/kept", []byte("kept"))
	kept := c.expectReceipt("POST", "/v1/append/camera", []byte("second"))
	c.restartWithout(append(lostPaths, c.listDiskFiles("catalog-*")...))
	testutil.WaitUntilTrue(t, "the loss is waived", func() bool {
		_, stdout, _ := c.runCommand("admin", "declare-lost", "range", "0", "--waive-proof")
		return strings.Contains(stdout, "is waived, except for its 0 known names, keys and request IDs")
	})
	c.WaitForRecovery(t)

	if _, err := c.Client.StatObject(t.Context(), "lab/lost"); !errors.Is(err, client.ErrNotFound) || !client.HasUnidentifiedLoss(err) {
		t.Errorf("error of StatObject = %v, expected a flagged absence", err)
	}
	if status, err := c.Client.Status(t.Context()); err != nil || !status.Chains[0].HasUnidentifiedLoss {
		t.Errorf("status = %+v, %v; expected has_unidentified_loss", status, err)
	}

	const flag = "has_unidentified_loss"
	for _, testCase := range []struct {
		arguments                      []string
		expectedExitCode               int
		expectedStdout, expectedStderr string
	}{
		{[]string{"get", "lab/lost", "-"}, 3, "", "lost with their names"},
		{[]string{"get", "-r", "lab", t.TempDir()}, 0, "", flag},
		{[]string{"ls", "lab"}, 0, "lab/kept", flag},
		{[]string{"files", "camera"}, 0, kept.File, flag},
		{[]string{"cat", "camera"}, 14, "", "--allow-incomplete"},
		{[]string{"cat", "camera", "--allow-incomplete"}, 0, "second", flag},
		{[]string{"chunks", lost.File}, 14, "", "--allow-incomplete"},
		{[]string{"chunks", lost.File, "--allow-incomplete"}, 0, "", flag},
		{[]string{"chunks", kept.File}, 0, kept.Checksum.String(), ""},
		{[]string{"read", lost.File, "0", "1"}, 14, "", "may have had some of the requested bytes"},
	} {
		exitCode, stdout, stderr := c.runCommand(testCase.arguments...)
		if exitCode != testCase.expectedExitCode || !strings.Contains(stdout, testCase.expectedStdout) || !strings.Contains(stderr, testCase.expectedStderr) {
			t.Errorf("exit_code=%d stdout=%q stderr=%q, expected %+v", exitCode, stdout, stderr, testCase)
		}
	}

	s3 := c
	s3.HTTPCluster = new(*c.HTTPCluster)
	s3.URL = c.FormatS3URL(0)
	for _, testCase := range []struct {
		gateway                      caller
		path                         string
		expectedStatus               int
		expectedHeader, expectedBody string
	}{
		{c, "/v1/objects/lab/lost", http.StatusNotFound, "true", `"` + flag + `":true`},
		{c, "/v1/objects/lab/?format=json", http.StatusOK, "true", `"` + flag + `":true`},
		{c, "/v1/objects/lab/", http.StatusOK, "true", "objects may be missing"},
		{c, "/v1/files?prefix=camera", http.StatusOK, "true", `"` + flag + `":true`},
		{c, "/v1/blobs/camera", http.StatusInternalServerError, "true", "data_lost"},
		{c, "/v1/blobs/camera?allow_incomplete=true", http.StatusOK, "true", kept.File},
		{c, "/v1/blobs/camera?allow_incomplete=yes", http.StatusBadRequest, "", "allow_incomplete"},
		{c, "/v1/files/" + lost.File, http.StatusInternalServerError, "", `"` + flag + `":true`},
		{c, "/v1/files/" + kept.File, http.StatusOK, "", "second"},
		{c, "/v1/objects/lab/kept", http.StatusOK, "", "kept"},
		{s3, "/lab/lost", http.StatusNotFound, "true", "NoSuchKey"},
		{s3, "/lab?list-type=2", http.StatusOK, "true", "<Key>kept</Key>"},
	} {
		actual := testCase.gateway.expectStatus(testCase.expectedStatus, "GET", testCase.path, nil)
		if header := actual.Header.Get(lossHeader); header != testCase.expectedHeader || !bytes.Contains(actual.body, []byte(testCase.expectedBody)) {
			t.Errorf("%s: header=%q body=%q, expected %q and %q", testCase.path, header, actual.body, testCase.expectedHeader, testCase.expectedBody)
		}
	}
	c.expectHeader(c.expectStatus(http.StatusCreated, "PUT", "/v1/objects/lab/lost", []byte("other")), lossHeader, "")
}

func TestFeedReportsAWaivedLossThatFollowsItsHeader(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{Chains: 2, RegistryNodes: 1}))
	for index := range 40 {
		c.PutObject(t, fmt.Sprint("lab/", index), []byte("content"))
	}
	// Only servers 0 to 2, which are chain 0, lose their files.
	listFiles := func(pattern string) []string {
		return slices.DeleteFunc(c.listDiskFiles(pattern), func(path string) bool { return path >= filepath.Join(c.Directory(), "server-3") })
	}
	lostPaths := listFiles("logs/*")
	c.restartWithout(nil)
	c.WaitForRecovery(t)
	c.restartWithout(append(lostPaths, listFiles("catalog-*")...))
	testutil.WaitUntilTrue(t, "the loss is waived", func() bool {
		exitCode, _, _ := c.runCommand("admin", "declare-lost", "range", "0", "--waive-proof")
		return exitCode == 0
	})
	c.WaitForRecovery(t)

	signalChain := func(signal syscall.Signal) {
		for index := range 3 {
			testutil.RequireNoError(t, c.Signal(fmt.Sprint("server-", index), signal))
		}
	}
	nodes := c.Nodes()
	c.URL = "http://" + nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == "server-3" })].HTTPAddress
	c.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/lab/?format=json", nil)
	signalChain(syscall.SIGSTOP)
	opened, err := c.openRequest(http.MethodGet, "/v1/new-objects/lab/", nil)
	signalChain(syscall.SIGCONT)
	testutil.RequireNoError(t, err)
	defer opened.Body.Close()
	defer time.AfterFunc(time.Minute, func() { opened.Body.Close() }).Stop()
	for lines := bufio.NewScanner(opened.Body); lines.Scan(); {
		if lines.Text() == `{"has_unidentified_loss":true}` {
			return
		}
	}
	t.Errorf("the response with status %d and %s=%q has no line for the loss", opened.StatusCode, lossHeader, opened.Header.Get(lossHeader))
}
