package server

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// memoryRegistry is a registry that is always available.
type memoryRegistry struct {
	registry.Registry
	mutex   sync.Mutex
	streams map[string][]registry.Entry
}

func (r *memoryRegistry) LatestNumber(stream string, _ time.Duration) (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return uint64(len(r.streams[stream])), nil
}

func (r *memoryRegistry) Read(stream string, from uint64, limit int, _ time.Duration) ([]registry.Entry, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entries := slices.DeleteFunc(slices.Clone(r.streams[stream]), func(entry registry.Entry) bool { return entry.Number < from })
	return entries[:min(len(entries), limit)], nil
}

func (r *memoryRegistry) Append(stream string, entry registry.Entry, _ time.Duration) (bool, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isNext := entry.Number > uint64(len(r.streams[stream]))
	if isNext {
		r.streams[stream] = append(r.streams[stream], entry)
	}
	return isNext, nil
}

// loopbackListener is a platform.Listener on a free port, which it can report.
type loopbackListener struct{ net.Listener }

type socket struct{ net.Conn }

func (l loopbackListener) Accept() (platform.Conn, error) {
	conn, err := l.Listener.Accept()
	return socket{conn}, err
}

func (s socket) WriteBuffers(buffers [][]byte) error {
	_, err := (*net.Buffers)(&buffers).WriteTo(s.Conn)
	return err
}

// newServer returns a server with a loopback socket and an empty disk in memory.
func newServer(t *testing.T, name string, epochs registry.Registry) *Server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	disks := memoryfilesystem.New()
	openStore := func(chain storage.Chain) (*storage.Store, error) {
		return storage.Open(storage.Config{
			ClusterID: servertest.ClusterID, ServerName: name, Directories: []string{"/data"}, FormatEmpty: true, ReserveBytes: 64 << 10,
			Runtime: platform.System{}, FileSystem: disks, OpenCatalog: memorycatalog.NewOpener(platform.System{}, disks), Chain: chain,
		})
	}
	s, err := New(Config{
		ClusterID: servertest.ClusterID, Name: name, Runtime: platform.System{}, Network: platform.TCP{}, Logger: servertest.Logger,
		Registry: epochs, Listener: loopbackListener{listener}, OpenStore: openStore, ScrubBytesPerSecond: 1,
	})
	testutil.RequireNoError(t, err)
	return s
}

func closeServer(t *testing.T, s *Server) {
	t.Helper()
	testutil.RequireNoError(t, s.Close())
	testutil.RequireNoError(t, s.store.Close())
}

// listGoroutines returns the stack of each goroutine, by the first words of that, which hold its ID.
func listGoroutines() map[string]string {
	buffer := make([]byte, 4<<20)
	stacks := map[string]string{}
	for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
		id, _, _ := strings.Cut(stack, " [")
		stacks[id] = stack
	}
	return stacks
}

func TestCloseUnderLoadLeaksNoGoroutine(t *testing.T) {
	initialGoroutines := listGoroutines()
	epochs := &memoryRegistry{}
	var servers []*Server
	var group []cluster.Server
	for _, name := range []string{"a", "b", "c"} {
		s := newServer(t, name, epochs)
		servers = append(servers, s)
		group = append(group, cluster.Server{Name: name, Address: s.config.Listener.(loopbackListener).Addr().String()})
	}
	epochs.streams = map[string][]registry.Entry{registry.MapStream: {{Number: 1, Value: cluster.NewMap(servertest.ClusterID, [][]cluster.Server{group}).Encode()}}}
	var tasks sync.WaitGroup
	for _, s := range servers {
		tasks.Go(func() { servertest.ExpectError(t, s.Run(), nil) })
	}

	// The client keeps its connections open until the servers are closed.
	store, err := client.New(client.Config{Endpoints: []string{group[0].Address}})
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var readCount atomic.Int64
	for range 8 {
		tasks.Go(func() {
			for ctx.Err() == nil {
				receipt, err := store.Append(ctx, "prefix", []byte("data"))
				if err == nil {
					_, err = store.ReadReceipt(ctx, receipt)
				}
				if err == nil {
					readCount.Add(1)
				}
			}
		})
	}
	testutil.WaitUntilTrue(t, "appends and reads", func() bool { return readCount.Load() >= 100 })
	for _, s := range servers {
		closeServer(t, s)
		if actual := s.transport.ConnectionCount(); actual != 0 {
			t.Errorf("%s has %d connections after Close, expected 0", s.config.Name, actual)
		}
	}
	cancel()
	tasks.Wait()
	testutil.RequireNoError(t, store.Close())

	testutil.WaitUntil(t, "the end of every goroutine", func() error {
		for id, stack := range listGoroutines() {
			if initialGoroutines[id] == "" {
				return fmt.Errorf("leaked %s", stack)
			}
		}
		return nil
	})
}
