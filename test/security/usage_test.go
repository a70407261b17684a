//go:build linux && long

package security_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func describeUsage(usage client.Usage) string {
	var descriptions []string
	for _, entry := range append(usage.Prefixes, usage.Instruments...) {
		descriptions = append(descriptions, fmt.Sprintf("%s=%d", entry.Name, entry.Bytes))
	}
	return strings.Join(descriptions, " ")
}

func runUsage(t *testing.T, c *deploymenttest.Cluster, arguments ...string) (usage client.Usage) {
	t.Helper()
	testutil.RequireNoError(t, json.Unmarshal([]byte(c.Run(append([]string{"usage", "--json"}, arguments...)...)), &usage))
	return usage
}

func TestUsageIsLimitedToTheTokensScopes(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	for prefix, sizeBytes := range map[string]int{"lab1/camera/run": 1, "lab1/sequencer": 20, "lab10/camera": 300, "lab2": 4000} {
		_, err := c.Client.Append(t.Context(), prefix, make([]byte, sizeBytes))
		testutil.RequireNoError(t, err)
	}
	config, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	httpClient := caller{tls: config}.newHTTPClient(t)
	for index, testCase := range []struct{ flags, expected string }{
		{"--role=read", "lab2=4000 lab10=300 lab1=21 lab10/camera=300 lab1/sequencer=20 lab1/camera=1"},
		{"--role=read --scope=lab1", "lab1=21 lab1/sequencer=20 lab1/camera=1"},
		{"--role=read-append --scope=lab1/sequencer --scope=lab2 --scope=lab1/camera/run", "lab2=4000 lab1/sequencer=20"},
		{"--role=read --scope=lab1/camera/run", ""},
		{"--role=append --all-names", ""},
	} {
		tokenFile := fmt.Sprint("token-", index)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("https://%s:%d/v1/usage", c.Inventory.Servers[0].Address, c.Inventory.Servers[0].Port+1), nil)
		testutil.RequireNoError(t, err)
		request.SetBasicAuth("", createToken(t, c, tokenFile, strings.Fields(testCase.flags)...))
		response, err := httpClient.Do(request)
		testutil.RequireNoError(t, err)
		var overHTTP client.Usage
		testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&overHTTP))
		testutil.RequireNoError(t, response.Body.Close())
		if actual := describeUsage(overHTTP); actual != testCase.expected || (response.StatusCode == http.StatusForbidden) != (actual == "") {
			t.Errorf("%s: HTTP usage = %q with status %d, expected %q", testCase.flags, actual, response.StatusCode, testCase.expected)
		}
		if testCase.expected == "" {
			c.ExpectFailure("permission denied", "usage", "--token-file", tokenFile)
		} else if actual := describeUsage(runUsage(t, c, "--token-file", tokenFile)); actual != testCase.expected {
			t.Errorf("%s: usage = %q, expected %q", testCase.flags, actual, testCase.expected)
		}
	}
	c.ExpectFailure("up to 2 segments", "usage", "lab1/camera/run")
}

func TestUsageSurvivesHeadChangesRestartsAndRepair(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6, ArchiveDiskCount: 1})
	const instrumentCount, blobBytes = 16, 100_000
	blob := clustertest.GenerateContent(blobBytes)
	appendRound := func() {
		for index := range instrumentCount {
			// A key keeps a retry from being stored twice.
			_, err := c.Client.Append(t.Context(), fmt.Sprint("lab/", index), blob, client.WithIdempotencyKey(time.Now().String()))
			testutil.RequireNoError(t, err)
		}
	}
	expectRounds := func(roundCount uint64) client.Usage {
		t.Helper()
		actual := runUsage(t, c)
		if len(actual.Instruments) != instrumentCount || actual.Prefixes[0].Bytes != roundCount*instrumentCount*blobBytes || actual.Instruments[0].Bytes != roundCount*blobBytes {
			t.Fatalf("usage = %s, expected %d blobs per instrument", describeUsage(actual), roundCount)
		}
		return actual
	}
	servers := c.FetchClusterMap().Chains[0].Servers
	appendRound()
	expectRounds(1)
	c.Kill(servers[0].Name)
	appendRound()
	before := expectRounds(2)

	c.Kill(servers[1].Name, servers[2].Name)
	c.ExpectFailure("the usage of chain 0 is unknown", "usage")
	c.ExpectFailure(`"lower_bound":true`, "usage", "--json")

	for _, server := range servers {
		c.Restart(server.Name)
	}
	c.WaitUntilHealthy()
	// In the end every copy comes from a repair.
	for _, server := range servers {
		c.Kill(server.Name)
		node := c.FindNode(server.Name)
		for _, directory := range append(node.ListDataDirectories(), node.ListArchiveDirectories()...) {
			testutil.RequireNoError(t, os.RemoveAll(directory))
		}
		c.FormatAndRestart(server.Name)
		c.WaitUntilHealthy()
	}
	if after := expectRounds(2); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("usage = %v, expected %v", after, before)
	}

	_, err := c.Client.Append(t.Context(), "lab/3", blob)
	testutil.RequireNoError(t, err)
	if actual := runUsage(t, c, "--sort=last-write").Instruments; actual[0].Name != "lab/0" || actual[instrumentCount-1].Name != "lab/3" {
		t.Errorf("instruments = %v, expected lab/0 first and lab/3 last", actual)
	}
}
