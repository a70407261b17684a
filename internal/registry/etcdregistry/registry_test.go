package etcdregistry_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/embedded"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const timeout = 30 * time.Second

// reserveAddress returns an address on which nothing listens.
func reserveAddress(t *testing.T) string {
	t.Helper()
	ports, err := localcluster.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return fmt.Sprintf("127.0.0.1:%d", ports.Base)
}

// startNode runs a one-node registry in this process and returns its client address.
func startNode(t *testing.T) string {
	t.Helper()
	config := embedded.Config{
		Name: "node", Peers: []embedded.Peer{{Name: "node", Address: reserveAddress(t)}}, ClientAddress: reserveAddress(t),
		Directory: t.TempDir(), Bootstrap: true, Logger: slog.New(slog.DiscardHandler),
	}
	var group sync.WaitGroup
	group.Go(func() {
		if err := embedded.Run(t.Context(), config); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(group.Wait)
	return config.ClientAddress
}

func openClient(t *testing.T, clusterID string, endpoints ...string) *etcdregistry.Client {
	t.Helper()
	client, err := etcdregistry.New(etcdregistry.Config{Endpoints: endpoints, ClusterID: clusterID})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func newEntry(number uint64, value string) registry.Entry {
	return registry.Entry{Number: number, Value: []byte(value)}
}

func checkAppend(t *testing.T, client *etcdregistry.Client, stream string, entry registry.Entry, expected bool) {
	t.Helper()
	if actual, err := client.Append(stream, entry, timeout); err != nil || actual != expected {
		t.Errorf("Append(%s, %d) = %t, %v; expected %t", stream, entry.Number, actual, err, expected)
	}
}

func checkLatestNumber(t *testing.T, client *etcdregistry.Client, stream string, expected uint64) {
	t.Helper()
	if actual, err := client.LatestNumber(stream, timeout); err != nil || actual != expected {
		t.Errorf("LatestNumber(%s) = %d, %v; expected %d", stream, actual, err, expected)
	}
}

func TestStreamsAreOrderedAndWriteOnce(t *testing.T) {
	t.Parallel()
	address := startNode(t)
	client := openClient(t, "a", address)
	entries := []registry.Entry{newEntry(2, "two"), newEntry(9, strings.Repeat("x", 5<<20)), newEntry(10, "ten"), newEntry(math.MaxUint64, "last")}
	checkLatestNumber(t, client, "chain-1", 0)
	for _, entry := range entries {
		checkAppend(t, client, "chain-1", entry, true)
		checkAppend(t, client, "chain-1", newEntry(entry.Number, "same number"), false)
		checkAppend(t, client, "chain-1", newEntry(entry.Number-1, "lower number"), false)
		checkLatestNumber(t, client, "chain-1", entry.Number)
	}
	// Streams and clusters whose names are prefixes of each other are separate.
	checkAppend(t, client, "chain-10", newEntry(1, "other stream"), true)
	checkAppend(t, openClient(t, "a/entries", address), "chain-1", newEntry(1, "other cluster"), true)

	for _, testCase := range []struct {
		from     uint64
		limit    int
		expected []registry.Entry
	}{{0, 10, entries}, {3, 2, entries[1:3]}, {10, 1, entries[2:3]}, {0, 0, nil}} {
		actual, err := client.Read("chain-1", testCase.from, testCase.limit, timeout)
		if err != nil || !reflect.DeepEqual(actual, testCase.expected) {
			t.Errorf("Read(from=%d, limit=%d) = %d entries, %v; expected other entries", testCase.from, testCase.limit, len(actual), err)
		}
	}
}

func TestProjectionFollowsOnlyItsParent(t *testing.T) {
	t.Parallel()
	client, stream := openClient(t, "a", startNode(t)), registry.ChainStream(0)
	newChild := func(parent *cluster.Projection, reason string) *cluster.Projection {
		return cluster.NewProjection(cluster.Configuration{Epoch: parent.ID().Number + 1, Parent: parent.ID(), Members: []cluster.Member{{Name: "a"}}, Reason: reason})
	}
	first := newChild(nil, "")
	second := newChild(first, "")
	checkAppend(t, client, stream, registry.NewProjectionEntry(nil, first), true)
	checkAppend(t, client, stream, registry.NewProjectionEntry(second, newChild(second, "")), false)
	checkAppend(t, client, stream, registry.NewProjectionEntry(first, second), true)
	// The checksums of these parents lie on both sides of the stored one.
	for index := range 32 {
		fork := newChild(first, fmt.Sprint("fork ", index))
		checkAppend(t, client, stream, registry.NewProjectionEntry(fork, newChild(fork, "")), false)
	}
	checkLatestNumber(t, client, stream, 2)
	checkAppend(t, client, stream, registry.NewProjectionEntry(second, newChild(second, "")), true)
}

func TestExactlyOneRacingAppendWins(t *testing.T) {
	t.Parallel()
	client := openClient(t, "a", startNode(t))
	for number := uint64(1); number <= 10; number++ {
		var winnerCount atomic.Int64
		var group sync.WaitGroup
		for racer := range 8 {
			group.Go(func() {
				if isStored, err := client.Append("stream", newEntry(number, fmt.Sprint(racer)), timeout); err != nil {
					t.Error(err)
				} else if isStored {
					winnerCount.Add(1)
				}
			})
		}
		group.Wait()
		if actual := winnerCount.Load(); actual != 1 {
			t.Errorf("number %d has %d winners, expected 1", number, actual)
		}
	}
}

// startMuteProxy forwards requests to target, and drops its responses once isMute is set.
func startMuteProxy(t *testing.T, target string, isMute *atomic.Bool) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { front.Close() })
			back, err := net.Dial("tcp", target)
			if err != nil {
				front.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { back.Close() })
			go func() { _, _ = io.Copy(back, front) }()
			go func() { _, _ = io.Copy(muteWriter{front, isMute}, back) }()
		}
	}()
	return listener.Addr().String()
}

type muteWriter struct {
	destination io.Writer
	isMute      *atomic.Bool
}

func (w muteWriter) Write(data []byte) (int, error) {
	if w.isMute.Load() {
		return len(data), nil
	}
	return w.destination.Write(data)
}

func TestAppendSucceedsAfterItsFirstResponseIsLost(t *testing.T) {
	t.Parallel()
	address := startNode(t)
	// The proxy that answers the first read gets the first attempt of the append.
	for muteIndex := range 8 {
		var isMute [2]atomic.Bool
		client := openClient(t, fmt.Sprint(muteIndex), startMuteProxy(t, address, &isMute[0]), startMuteProxy(t, address, &isMute[1]), reserveAddress(t))
		checkLatestNumber(t, client, "stream", 0)
		isMute[muteIndex%2].Store(true)
		checkAppend(t, client, "stream", newEntry(1, "first"), true)
		checkAppend(t, client, "stream", newEntry(1, "second"), false)
	}
}

func TestUnreachableNodes(t *testing.T) {
	t.Parallel()
	address := startNode(t)
	closedAddress := reserveAddress(t)
	if _, err := openClient(t, "a", closedAddress).LatestNumber("stream", 200*time.Millisecond); err == nil {
		t.Error("LatestNumber succeeded without a node")
	}
	checkLatestNumber(t, openClient(t, "a", address), "stream", 0)
	expected := []protocol.RegistryNode{{Name: "first", Role: "voter", IsEmpty: true}, {Name: closedAddress, Role: "unreachable"}}
	actual := openClient(t, "a", "first=http://"+address, closedAddress).ListNodes(timeout)
	if actual[0].SizeBytes == 0 || actual[0].SizeBytes >= actual[0].QuotaBytes {
		t.Errorf("node = %+v, expected a size below its quota", actual[0])
	}
	expected[0].SizeBytes, expected[0].QuotaBytes = actual[0].SizeBytes, actual[0].QuotaBytes
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("ListNodes = %v, expected %v", actual, expected)
	}
}

func TestEmptyRegistryIsNoQuorum(t *testing.T) {
	t.Parallel()
	client := openClient(t, "a", startNode(t))
	checkLatestNumber(t, client, registry.MapStream, 0)
	if _, err := client.ProbeQuorum(timeout); !strings.Contains(fmt.Sprint(err), "no cluster map") {
		t.Errorf("ProbeQuorum of an empty registry: error = %v, expected a missing cluster map", err)
	}
	checkAppend(t, client, registry.MapStream, newEntry(1, "map"), true)
	if _, err := client.ProbeQuorum(timeout); err != nil || client.ListNodes(timeout)[0].IsEmpty {
		t.Errorf("with a map: ProbeQuorum error = %v, nodes = %+v; expected neither an error nor an empty node", err, client.ListNodes(timeout))
	}
}

// A registry that returns must not get a TLS handshake from every server on every node.
func TestFailedConnectionsAreNotDialedInBackground(t *testing.T) {
	t.Parallel()
	addresses := []string{reserveAddress(t), reserveAddress(t), reserveAddress(t)}
	client := openClient(t, "a", addresses...)
	// ListNodes returns only after each dial has failed.
	client.ListNodes(timeout)
	var group sync.WaitGroup
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(2*time.Second, func() { listener.Close() })
		group.Go(func() {
			if conn, err := listener.Accept(); err == nil {
				conn.Close()
				t.Errorf("the client dialed %s without a call", address)
			}
		})
	}
	group.Wait()
}

func TestSlowHandshakeIsNotHedged(t *testing.T) {
	t.Parallel()
	var addresses []string
	var connectionCount atomic.Int64
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		addresses = append(addresses, listener.Addr().String())
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				connectionCount.Add(1)
				context.AfterFunc(t.Context(), func() { conn.Close() })
			}
		}()
	}
	_, err := openClient(t, "a", addresses...).LatestNumber("stream", 2*time.Second)
	if actual := connectionCount.Load(); err == nil || actual > 1 {
		t.Errorf("a call to silent nodes opened %d connections and returned %v, expected at most 1 and an error", actual, err)
	}
}

func TestInitializeIsIdempotent(t *testing.T) {
	t.Parallel()
	client := openClient(t, "a", startNode(t))
	if _, err := client.ReadClusterMap(timeout); !errors.Is(err, etcdregistry.ErrNotInitialized) {
		t.Fatalf("ReadClusterMap error = %v, expected ErrNotInitialized", err)
	}
	newMap := func(clusterID, name string) *cluster.Map {
		return cluster.NewMap(clusterID, [][]cluster.Server{{{Name: name, Address: "host:1"}}})
	}
	if _, err := client.Initialize(newMap("b", "foreign"), timeout); err == nil {
		t.Error("Initialize accepted another cluster's map")
	}
	for _, name := range []string{"first", "second"} {
		if actual, err := client.Initialize(newMap("a", name), timeout); err != nil || actual != (name == "first") {
			t.Errorf("Initialize(%s) = %t, %v", name, actual, err)
		}
	}
	if actual, err := client.ReadClusterMap(timeout); err != nil || !reflect.DeepEqual(actual, newMap("a", "first")) {
		t.Errorf("ReadClusterMap = %+v, %v; expected the first map", actual, err)
	}
}

func TestNewRefusesInvalidEndpoint(t *testing.T) {
	for _, endpoint := range []string{"", "host", ":1", "host:0", "host:65536", "name=", "unix://path"} {
		if _, err := etcdregistry.New(etcdregistry.Config{ClusterID: "a", Endpoints: []string{endpoint}}); err == nil {
			t.Errorf("New accepted endpoint %q", endpoint)
		}
	}
}

func TestOnlyTheLatestMapsAreKept(t *testing.T) {
	t.Parallel()
	const versionCount, expectedCount = 20, 8
	client := openClient(t, "a", startNode(t))
	for version := range uint64(versionCount) {
		checkAppend(t, client, registry.MapStream, newEntry(version+1, "map"), true)
	}
	checkAppend(t, client, registry.MapStream, newEntry(1, "deleted number"), false)
	actual, err := client.Read(registry.MapStream, 0, versionCount, timeout)
	if err != nil || len(actual) != expectedCount || actual[expectedCount-1].Number != versionCount {
		t.Errorf("entries = %+v, %v; expected the last %d", actual, err, expectedCount)
	}
}
