//go:build long

package registry_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// waitForDatabase returns the database of a node once it contains text.
func (g *nodeGroup) waitForDatabase(index int, text string) (path string, content []byte) {
	g.t.Helper()
	path = filepath.Join(g.formatDataPath(index), "etcd/member/snap/db")
	testutil.WaitUntil(g.t, "etcd has written the value", func() (err error) {
		if content, err = os.ReadFile(path); err == nil && !bytes.Contains(content, []byte(text)) {
			return fmt.Errorf("%s does not contain %q", path, text)
		}
		return err
	})
	return path, content
}

// flipLastBit damages every occurrence of text in the database of a running node.
func (g *nodeGroup) flipLastBit(index int, text string) {
	g.t.Helper()
	path, content := g.waitForDatabase(index, text)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testutil.RequireNoError(g.t, err)
	defer file.Close()
	for offset := range content {
		if bytes.HasSuffix(content[:offset+1], []byte(text)) {
			_, err := file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			testutil.RequireNoError(g.t, err)
		}
	}
}

func TestDamagedNodeIsBypassedAndThenRejoins(t *testing.T) {
	t.Parallel()
	const serverName, latestNumber = "damaged-server", 987654321
	expectedMap := cluster.NewMap("test", [][]cluster.Server{{{Name: serverName, Address: "host:1"}}})
	// The length in front of the number distinguishes the value from the end of the entry's key.
	for name, text := range map[string]string{"entry": serverName, "latest number": "\x09987654321"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startNodeGroup(t, 3)
			_, err := g.client.Initialize(expectedMap, callTimeout)
			testutil.RequireNoError(t, err)
			_, err = g.client.Append("other", registry.Entry{Number: latestNumber}, callTimeout)
			testutil.RequireNoError(t, err)
			g.waitForDatabase(0, "/latest/other")
			g.flipLastBit(0, text)

			// Each client starts at a random node.
			for range 30 {
				client := g.openClient(0, 1, 2)
				if actual, err := client.ReadClusterMap(callTimeout); err != nil || !bytes.Equal(actual.Encode(), expectedMap.Encode()) {
					t.Fatalf("ReadClusterMap = %+v, %v; expected %+v", actual, err, expectedMap)
				}
				if actual, err := client.LatestNumber("other", callTimeout); err != nil || actual != latestNumber {
					t.Fatalf("LatestNumber = %d, %v; expected %d", actual, err, latestNumber)
				}
			}
			waitForLog(t, g.formatLogPath(0), "its database differs from that of a majority")
			waitForLog(t, g.formatLogPath(0), "mode=join")
			g.checkEntries()
			_, err = g.openClient(0).ReadClusterMap(callTimeout)
			testutil.RequireNoError(t, err)
			_, err = g.openClient(0).LatestNumber("other", callTimeout)
			testutil.RequireNoError(t, err)
		})
	}
}

// The damaged node refuses the append that the other nodes apply.
func TestNodeWithADamagedParentReportsNoOldEpoch(t *testing.T) {
	t.Parallel()
	g, stream, members := startNodeGroup(t, 3), registry.ChainStream(0), []cluster.Member{{Name: "a"}}
	parent := cluster.NewProjection(cluster.Configuration{Epoch: 1, Members: members})
	_, err := g.client.Append(stream, registry.NewProjectionEntry(nil, parent), callTimeout)
	testutil.RequireNoError(t, err)
	entry := registry.NewProjectionEntry(parent, cluster.NewProjection(cluster.Configuration{Epoch: 2, Parent: parent.ID(), Members: members}))
	g.flipLastBit(0, string(entry.ParentPrefix))
	if isStored, err := g.openClient(0, 1, 2).Append(stream, entry, callTimeout); err != nil || !isStored {
		t.Fatalf("Append = %t, %v; expected true", isStored, err)
	}
	// Each client starts at a random node.
	for range 30 {
		if actual, err := g.openClient(0, 1, 2).LatestNumber(stream, callTimeout); err != nil || actual != 2 {
			t.Fatalf("LatestNumber = %d, %v; expected 2", actual, err)
		}
	}
	waitForLog(t, g.formatLogPath(0), "mode=join")
}

func TestNodesThatDisagreeWithoutAMajorityReportIt(t *testing.T) {
	t.Parallel()
	const serverName = "damaged-server"
	g := startGroupWithMap(t, serverName)
	g.kill(2)
	g.flipLastBit(0, serverName)
	testutil.WaitUntil(t, "both nodes report the difference", func() error {
		if nodes := g.client.ListNodes(callTimeout); !nodes[0].HasDifferentKeys || !nodes[1].HasDifferentKeys {
			return fmt.Errorf("nodes = %+v", nodes)
		}
		return nil
	})
}

func TestAnotherRegistryAtTheAddressOfANodeIsIgnored(t *testing.T) {
	t.Parallel()
	g := startGroupWithMap(t, "a")
	g.kill(2)
	emptyDirectory(t, g.formatDataPath(2))
	command := g.buildCommand(2)
	ownPeer := command[len(command)-1]
	startCommand(t, append(command[:slices.Index(command, "--peers")], "--peers", ownPeer, "--bootstrap"), g.formatLogPath(2))
	foreign := g.openClient(2)
	waitForVoters(t, foreign)

	g.kill(0)
	g.start(0)
	waitForVoters(t, g.client)
	g.checkLastStartMode(0, "resume")
	for range 20 {
		g.client = g.openClient(0, 1, 2)
		_, err := g.client.ReadClusterMap(callTimeout)
		testutil.RequireNoError(t, err)
	}
	g.appendEntries()

	g.kill(0, 1)
	if isStored, err := g.client.Append(testStream, formatEntry(g.entryCount+1), time.Second); err == nil {
		t.Errorf("Append = %t, expected an error while only the other registry runs", isStored)
	}
	emptyDirectory(t, g.formatDataPath(1))
	g.start(1)
	waitForLog(t, g.formatLogPath(1), "the data directory is empty and the other nodes have no quorum")
	if actual, err := foreign.LatestNumber(testStream, callTimeout); err != nil || actual != 0 {
		t.Errorf("the other registry has latest number %d, error %v; expected 0", actual, err)
	}
}

func TestNodeWithADamagedKeyIsBypassed(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	for number := range uint64(2) {
		_, err := g.client.Append("other", registry.Entry{Number: 10 * (number + 1)}, callTimeout)
		testutil.RequireNoError(t, err)
	}
	// The flip turns entry 20 into entry 30. A node indexes its keys only when it starts.
	keyPrefix := fmt.Sprintf("/entries/other/%019d", 2)
	g.waitForDatabase(0, keyPrefix)
	g.kill(0, 1, 2)
	g.flipLastBit(0, keyPrefix)
	g.start(0, 1)
	g.appendEntries()

	// Each client starts at a random node.
	for range 30 {
		if actual, err := g.openClient(0, 1, 2).Read("other", 1, 10, callTimeout); err != nil || len(actual) != 2 || actual[1].Number != 20 {
			t.Fatalf("Read = %v, %v; expected the entries 10 and 20", actual, err)
		}
	}
}

func TestDamagedMajorityCopiesTheIntactNode(t *testing.T) {
	t.Parallel()
	const serverName = "damaged-server"
	g := startGroupWithMap(t, serverName)
	g.appendUnrelatedEntries(0, 1, 2) // A joining node then gets the leader's database.
	g.flipLastBit(0, serverName)
	g.flipLastBit(1, serverName)
	for index := range 2 {
		waitForLog(t, g.formatLogPath(index), "its database")
		client := g.openClient(index)
		testutil.WaitUntil(t, "the node has the intact map", func() error {
			_, err := client.ReadClusterMap(callTimeout)
			return err
		})
	}
	g.checkEntries()
}

// findLeader returns the index of the node that leads.
func (g *nodeGroup) findLeader() (leaderIndex int) {
	g.t.Helper()
	testutil.WaitUntil(g.t, "a node leads", func() error {
		leaderIndex = slices.IndexFunc(g.listIndexes(), func(index int) bool {
			conn, err := etcdregistry.Dial(g.formatClientAddress(index), nil)
			testutil.RequireNoError(g.t, err)
			defer conn.Close()
			status, err := etcdserverpb.NewMaintenanceClient(conn).Status(g.t.Context(), &etcdserverpb.StatusRequest{})
			return err == nil && status.Leader == status.Header.MemberId
		})
		if leaderIndex < 0 {
			return errors.New("no node reports itself as the leader")
		}
		return nil
	})
	return leaderIndex
}

func TestRestartedNodesDoNotCopyADamagedLeader(t *testing.T) {
	t.Parallel()
	const serverName = "damaged-server"
	g := startGroupWithMap(t, serverName)
	g.appendUnrelatedEntries(0, 1, 2) // A joining node then gets the leader's database.
	leaderIndex := g.findLeader()
	g.flipLastBit(leaderIndex, serverName)
	for _, index := range slices.Delete(g.listIndexes(), leaderIndex, leaderIndex+1) {
		g.kill(index)
		g.start(index)
		waitForVoters(t, g.client)
		if _, err := g.openClient(index).ReadClusterMap(callTimeout); err != nil {
			t.Fatalf("node %d after its restart: %v", index, err)
		}
	}
}

func TestOnlyIntactNodePreservesItsDatabaseAcrossARestart(t *testing.T) {
	t.Parallel()
	const serverName = "damaged-server"
	g := startGroupWithMap(t, serverName)
	g.appendUnrelatedEntries(0, 1, 2) // A joining node then gets the leader's database.
	g.waitForDatabase(2, serverName)
	g.kill(2)
	expected, err := os.ReadFile(filepath.Join(g.formatDataPath(2), "etcd/member/snap/db"))
	testutil.RequireNoError(t, err)
	g.flipLastBit(0, serverName)
	g.flipLastBit(1, serverName)
	// The second join must not replace the preserved database with the damaged one.
	for range 2 {
		g.kill(2)
		g.start(2)
		waitForVoters(t, g.client)
		actual, err := os.ReadFile(filepath.Join(g.formatDataPath(2), "preserved/member/snap/db"))
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the preserved database has %d bytes, expected the %d of the intact one; err=%v", len(actual), len(expected), err)
		}
	}
}

// startGroupWithMap returns three nodes whose cluster map has one server.
func startGroupWithMap(t *testing.T, serverName string) *nodeGroup {
	t.Helper()
	g := startNodeGroup(t, 3)
	_, err := g.client.Initialize(cluster.NewMap("test", [][]cluster.Server{{{Name: serverName, Address: "host:1"}}}), callTimeout)
	testutil.RequireNoError(t, err)
	return g
}
