//go:build long

package registry_test

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var startModePattern = regexp.MustCompile(`msg="etcd started" .*mode=(\w+)`)

// checkLastStartMode checks how the node's latest process started etcd.
func (g *nodeGroup) checkLastStartMode(index int, expected string) {
	g.t.Helper()
	content, err := os.ReadFile(g.formatLogPath(index))
	testutil.RequireNoError(g.t, err)
	matches := startModePattern.FindAllStringSubmatch(string(content), -1)
	if actual := matches[len(matches)-1][1]; actual != expected {
		g.t.Fatalf("node %d started in mode %s, expected %s", index, actual, expected)
	}
}

func (g *nodeGroup) checkUnavailable() {
	g.t.Helper()
	if number, err := g.client.LatestNumber(testStream, time.Second); err == nil {
		g.t.Fatalf("LatestNumber = %d, expected an error", number)
	}
}

func TestBootstrapNeedsTheFlagAndEveryNode(t *testing.T) {
	t.Parallel()
	g := newNodeGroup(t, 3)
	g.start(0, 1)
	waitForLog(t, g.formatLogPath(0), "registry-1 is empty, registry-2 is unreachable")
	g.checkUnavailable()

	g.kill(0)
	g.start(2)
	g.processes[0] = startCommand(t, g.buildCommand(0), g.formatLogPath(0))
	waitForLog(t, g.formatLogPath(0), "start this one with --bootstrap")
	g.checkUnavailable()

	g.kill(0)
	g.start(0)
	g.appendEntries()
	g.checkEntries()
}

func TestRestartedNodeJoinsAsNewMember(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	// Each node is restarted in turn, so the leader is among them.
	for index := range 3 {
		g.kill(index)
		restore := clustertest.SnapshotRegistry(t, g.formatDataPath(index))
		for _, damage := range []func(){func() {}, restore, func() { emptyDirectory(t, g.formatDataPath(index)) }} {
			g.kill(index)
			damage()
			g.start(index)
			g.appendEntries()
			g.checkEntries()
			g.checkLastStartMode(index, "join")
		}
	}
}

func TestEmptyNodesNeitherVoteNorFork(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	// Only nodes 0 and 2 hold the last entries, and node 0 loses them.
	g.kill(1)
	g.appendEntries()
	g.kill(0, 2)
	emptyDirectory(t, g.formatDataPath(0))
	g.start(0, 1)
	waitForLog(t, g.formatLogPath(0), "the other nodes have no quorum")
	g.checkUnavailable()

	g.start(2)
	g.checkEntries()
}

func TestRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3, 5} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			g := startNodeGroup(t, nodeCount)
			all := g.listIndexes()
			g.kill(all...)
			g.start(all[nodeCount/2:]...)
			g.appendEntries()
			g.start(all[:nodeCount/2]...)
			g.checkEntries()

			g.kill(all...)
			for index := range all {
				emptyDirectory(t, g.formatDataPath(index))
			}
			g.start(all...)
			g.entryCount = 0
			g.checkEntries()
		})
	}
}

func TestOldDiskInRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	for name, advance := range map[string]func(*nodeGroup){
		"removed member": func(g *nodeGroup) { g.start(0) },
		"earlier registry": func(g *nodeGroup) {
			g.kill(1, 2)
			for index := range 3 {
				emptyDirectory(g.t, g.formatDataPath(index))
			}
			g.start(0, 1, 2)
			g.entryCount = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startNodeGroup(t, 3)
			g.kill(0)
			restore := clustertest.SnapshotRegistry(t, g.formatDataPath(0))
			advance(g)
			g.checkEntries()
			g.appendEntries()
			g.kill(0, 1, 2)
			restore()

			// Node 0 resumes its old member, which must not complete a quorum.
			g.start(0, 1)
			waitForLog(t, g.formatLogPath(0), "mode=resume")
			g.checkUnavailable()
			g.start(2)
			g.checkEntries()
			g.checkLastStartMode(0, "join")
		})
	}
}

func TestCallsSucceedWhileAnyNodeIsPaused(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	for index := range 3 {
		g.signal(index, syscall.SIGSTOP)
		g.appendEntries()
		if actual := g.client.ListNodes(time.Second)[index].Role; actual != "unreachable" {
			t.Errorf("paused node %d is %s, expected unreachable", index, actual)
		}
		g.signal(index, syscall.SIGCONT)
		g.checkEntries()
	}
}

func TestOverlappingRestartsLoseNoEntry(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			seed := rand.Uint64()
			t.Logf("seed=%d", seed)
			random := rand.New(rand.NewPCG(seed, 0))
			g := startNodeGroup(t, nodeCount)
			stop := make(chan struct{})
			result := make(chan error, 1)
			go func() { result <- g.appendUntil(stop) }()
			for range 30 {
				indexes := random.Perm(nodeCount)[:1+random.IntN(1+random.IntN(nodeCount))]
				g.kill(indexes...)
				g.start(indexes...)
				// The short delays interrupt a join at each of its steps.
				time.Sleep(time.Duration(random.IntN(1+random.IntN(1200))) * time.Millisecond)
			}
			close(stop)
			testutil.RequireNoError(t, <-result)
			g.checkEntries()
		})
	}
}

// appendUntil appends consecutive entries until stop is closed.
func (g *nodeGroup) appendUntil(stop <-chan struct{}) error {
	for {
		select {
		case <-stop:
			return nil
		case <-time.After(5 * time.Millisecond):
		}
		g.entryCount++
		if _, err := g.client.Append(testStream, formatEntry(g.entryCount), testutil.WaitTimeout); err != nil {
			return err
		}
	}
}

func TestTerminatedNodeExitsCleanly(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	for index := range 3 {
		g.signal(index, syscall.SIGTERM)
		testutil.RequireNoError(t, g.processes[index].Wait())
	}
	g.start(0, 1, 2)
	g.checkEntries()
}

func TestNodeRefusesInvalidStart(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	g.kill(1, 2)
	for _, testCase := range []struct {
		index     int
		arguments []string
		expected  string
	}{
		{0, nil, "is in use by another process"},
		{0, []string{"--data-dir", t.TempDir()}, "address already in use"},
		{1, []string{"--data-dir", g.formatDataPath(2)}, `belongs to registry node "registry-2"`},
		{1, []string{"--name", "other"}, `no entry for --name "other"`},
		{1, []string{"--peers", "registry-1=" + formatAddress(g.basePort+3), "--peers", "second=" + formatAddress(g.basePort+5)}, "expected 1, 3 or 5"},
		{1, append(g.buildPeerFlags(), "--peers", "fourth="+g.formatClientAddress(1)), "expected 1, 3 or 5"},
		{1, []string{"--peers", "nameless"}, "expected NAME=HOST:PORT"},
		{1, []string{"--listen", ":" + strconv.Itoa(g.basePort+2)}, "--insecure"},
	} {
		command := localcluster.OverrideFlags(g.buildCommand(testCase.index), testCase.arguments)
		output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), testCase.expected) {
			t.Errorf("%v: output %q, error %v; expected a failure with %q", testCase.arguments, output, err, testCase.expected)
		}
	}
}
