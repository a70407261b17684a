package client

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// mockCluster is a scriptable cluster on a virtual clock, so that tests of retries can
// assert exact requests and durations. A chain's servers share one list of records.
type mockCluster struct {
	t          *testing.T
	scheduler  *scheduler.Scheduler
	network    *network.Network
	clusterMap *cluster.Map
	chains     []*mockChain
	// process runs the clients.
	process    *countingProcess
	sockets    platform.Network
	clientHost *network.Host
	cost       serverCost
}

// countingProcess counts the tasks that have not ended.
type countingProcess struct {
	*scheduler.Process
	taskCount int
}

func (p *countingProcess) Go(task func()) {
	p.taskCount++
	p.Process.Go(func() {
		task()
		p.taskCount--
	})
}

type mockChain struct {
	// readForbiddenError answers a comparison with IsReadForbidden.
	readForbiddenError error

	servers    []*mockServer
	projection *cluster.Projection
	entries    []record.Entry
	payloads   [][]byte
	// writes holds every write request that arrived.
	writes           []protocol.WriteRequest
	readBytes        uint64
	listedChunkCount int
	// hasWaivedLoss marks every listing.
	hasWaivedLoss bool
	// intercept may be nil. It runs on a request's own task and may block or refuse it.
	intercept func(requestType protocol.Type) error
	// alterResponse may be nil. It changes the body of a binary response.
	alterResponse func(body []byte)
	isFull        bool
	// load is nil for servers of the first release.
	load *protocol.Load
	// While isHolding is true, writes wait in a queue from which they can be canceled.
	isHolding bool
	// isForgetful makes the chain keep no record, so that a long test stays fast.
	isForgetful bool
	// incompleteCount is the number of members that lack bytes.
	incompleteCount int
	// Unless doAllMembersRead, only the tail serves reads.
	doAllMembersRead bool
	// ignoresAwaitedEpoch is true for servers of v0.5.
	ignoresAwaitedEpoch bool
}

type mockServer struct {
	// ownMap, if not nil, replaces the cluster's map.
	ownMap    *cluster.Map
	mock      *mockCluster
	chain     *mockChain
	server    cluster.Server
	host      *network.Host
	process   *scheduler.Process
	transport *transport.Server
	// staleProjection, if not nil, replaces the chain's in topology responses.
	staleProjection *cluster.Projection
	registryRole    string
}

// runMock runs test once per seed.
func runMock(t *testing.T, chainCount int, test func(m *mockCluster, c *Client)) {
	t.Helper()
	for seed := range uint64(5) {
		s := scheduler.New(seed)
		m := &mockCluster{t: t, scheduler: s, network: network.New(s), process: &countingProcess{Process: s.NewProcess("client")}}
		m.network.MaxLatency, m.network.WindowBytes = 200*time.Microsecond, 1<<20
		m.clientHost = m.network.AddHost("client:1")
		m.sockets = m.clientHost.Attach(m.process.Process)
		var groups [][]cluster.Server
		for range chainCount {
			groups = append(groups, m.startChain())
		}
		m.clusterMap = cluster.NewMap("mock", groups)
		for chain := range chainCount {
			m.changeEpoch(chain, 0, 1, 2)
		}
		m.process.Go(func() {
			test(m, m.newClient())
			s.Stop(nil)
		})
		if err := s.Run(); err != nil || t.Failed() {
			t.Fatalf("seed=%d failed; scheduler error: %v", seed, err)
		}
	}
}

func (m *mockCluster) startChain() (servers []cluster.Server) {
	chain := &mockChain{}
	for index := range cluster.ReplicaCount {
		name := fmt.Sprintf("server-%d", cluster.ReplicaCount*len(m.chains)+index)
		s := &mockServer{mock: m, chain: chain, server: cluster.Server{Name: name, Address: name + ":1", State: cluster.ServerActive}}
		s.host = m.network.AddHost(s.server.Address)
		s.start()
		chain.servers, servers = append(chain.servers, s), append(servers, s.server)
	}
	m.chains = append(m.chains, chain)
	return servers
}

func (m *mockCluster) addChain() {
	m.clusterMap = m.clusterMap.Next()
	m.clusterMap.AddChain(m.startChain())
	for chain := range m.chains {
		m.changeEpoch(chain, 0, 1, 2)
	}
}

// changeEpoch gives a chain a new epoch with the servers at memberIndexes.
func (m *mockCluster) changeEpoch(chainID int, memberIndexes ...int) {
	chain := m.chains[chainID]
	parent := chain.projection.ID()
	configuration := cluster.Configuration{ClusterID: "mock", Chain: uint32(chainID), Epoch: parent.Number + 1, Parent: parent, MapVersion: m.clusterMap.ChainsVersion}
	for _, index := range memberIndexes {
		server := chain.servers[index].server
		configuration.Members = append(configuration.Members, cluster.Member{Name: server.Name, Address: server.Address})
	}
	chain.projection = cluster.NewProjection(configuration)
}

func (m *mockCluster) newClient() *Client {
	c, err := New(platform.Inject(Config{Endpoints: listAddresses(listServers(m.clusterMap)), Timeout: 10 * time.Second}, m.process, m.sockets))
	m.requireSuccess(err)
	return c
}

// requireSuccess ends the run at an error.
func (m *mockCluster) requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// rankChains returns the ranking of the prefix "camera".
func (m *mockCluster) rankChains() (ranking []int) {
	for _, id := range placement.Rank(m.clusterMap.Chains, []byte("camera")) {
		ranking = append(ranking, int(id))
	}
	return ranking
}

// appendText returns the chain that sent the receipt, and the virtual time that it took.
func (m *mockCluster) appendText(c *Client, prefix, text string, options ...AppendOption) (chain int, latency time.Duration) {
	start := m.scheduler.Now()
	receipt, err := c.Append(m.t.Context(), prefix, []byte(text), options...)
	m.requireSuccess(err)
	file, err := protocol.ParseFileName(receipt.File)
	m.requireSuccess(err)
	return int(file.Chain), m.scheduler.Now() - start
}

func (m *mockCluster) countConnections() (count int) {
	for _, chain := range m.chains {
		for _, s := range chain.servers {
			count += s.transport.ConnectionCount()
		}
	}
	return count
}

func (s *mockServer) start() {
	s.process = s.mock.scheduler.NewProcess(s.server.Name)
	s.transport = transport.NewServer(s.process, slog.New(slog.DiscardHandler))
	sockets := s.host.Attach(s.process)
	s.process.Go(func() {
		listener, _ := sockets.Listen(s.server.Address)
		_ = s.transport.Serve(listener, nil, func(platform.Conn) transport.Session {
			s.mock.cost.connectionCount++
			return s
		})
	})
}

func (s *mockServer) kill() {
	s.process.Kill()
	s.host.CloseSockets()
}

func (s *mockServer) Screen(transport.Header) (bool, error) { return false, nil }

func (s *mockServer) Handle(request *transport.Request) {
	s.process.Go(func() {
		if err := s.serve(request); err != nil {
			request.Fail(err)
		}
	})
}

func (s *mockServer) serve(request *transport.Request) (err error) {
	chain, m := s.chain, cmp.Or(s.ownMap, s.mock.clusterMap)
	var write protocol.WriteRequest
	var payload []byte
	if request.Type == protocol.TypeWrite {
		if payload, err = write.Decode(request.Body.Bytes); err != nil {
			return err
		}
		chain.writes = append(chain.writes, write)
		for chain.isHolding {
			if request.Caller().IsCanceled() {
				return protocol.Errorf(ErrOverloaded, "the write was canceled")
			}
			s.mock.scheduler.Sleep(time.Millisecond)
		}
	}
	if chain.intercept != nil {
		if err := chain.intercept(request.Type); err != nil {
			return err
		}
	}
	var response []byte
	switch request.Type {
	case protocol.TypeTopology:
		if err = s.holdTopologyRequest(request); err != nil {
			return err
		}
		m = cmp.Or(s.ownMap, s.mock.clusterMap)
		response = transport.EncodeJSON(protocol.TopologyResponse{ClusterID: m.ClusterID, Map: m, Projection: cmp.Or(s.staleProjection, chain.projection), Load: chain.load})
	case protocol.TypeStatus:
		response = transport.EncodeJSON(ServerStatus{Name: s.server.Name, ClusterID: m.ClusterID, MapVersion: m.Version, Projection: chain.projection, IsServing: true})
	case protocol.TypeRegistryStatus:
		response = transport.EncodeJSON([]RegistryNode{{Name: "registry-0", Role: cmp.Or(s.registryRole, "voter")}})
	case protocol.TypeWrite:
		response, err = s.serveWrite(&write, payload)
	case protocol.TypeCompare:
		response, err = s.serveCompare(request.Body.Bytes)
	case protocol.TypeIndex:
		var index protocol.IndexRequest
		if err = request.DecodeJSON(&index); err == nil {
			read := protocol.ReadRequest{Epoch: index.Epoch, Name: index.File, Offset: index.Range.Start, Length: index.Range.Length()}
			response, err = s.serveRead(read.Append(nil))
		}
	case protocol.TypeCopies:
		response = transport.EncodeJSON(protocol.CopiesResponse{CopyCount: len(chain.projection.Members) - chain.incompleteCount, MapVersion: m.Version})
	case protocol.TypeSpace:
		response = transport.EncodeJSON(chain.projection.Chain)
		if !chain.projection.IsWritable() {
			err = protocol.Errorf(ErrUnavailable, "the epoch has one member")
		} else if chain.isFull {
			err = protocol.Errorf(ErrNoSpace, "the chain is full")
		}
	case protocol.TypeRead:
		response, err = s.serveRead(request.Body.Bytes)
	case protocol.TypeWatch:
		response, err = s.serveWatch(request)
	case protocol.TypeLosses:
		response = transport.EncodeJSON(protocol.LossResponse{IsDone: true})
	case protocol.TypeList:
		response, err = s.serveList(request)
	}
	if err != nil {
		return err
	}
	if chain.alterResponse != nil && (request.Type == protocol.TypeWrite || request.Type == protocol.TypeRead) {
		chain.alterResponse(response)
	}
	request.Reply(nil, buffer.Copy(response))
	return nil
}

// serveWatch pushes no record. It asks for a listing at once for a cursor of another epoch, and otherwise after maxBackoff.
func (s *mockServer) serveWatch(request *transport.Request) ([]byte, error) {
	var watch protocol.WatchRequest
	if err := request.DecodeJSON(&watch); err != nil {
		return nil, err
	}
	if watch.After.Log == watch.Epoch {
		s.mock.scheduler.Sleep(maxBackoff)
	}
	return (&protocol.WatchResponse{EndOffset: watch.After.Offset + 1, NeedsListing: true}).Append(nil), nil
}

// holdTopologyRequest waits for the request's awaited epoch.
func (s *mockServer) holdTopologyRequest(request *transport.Request) error {
	var topology protocol.TopologyRequest
	if err := request.DecodeJSON(&topology); err != nil {
		return err
	}
	s.mock.cost.topologyRequestCount++
	if s.chain.ignoresAwaitedEpoch || cmp.Or(s.ownMap, s.mock.clusterMap).Version > topology.KnownMapVersion {
		return nil
	}
	for end := s.mock.scheduler.Now() + protocol.EpochHoldTime; s.mock.scheduler.Now() < end; s.mock.scheduler.Sleep(time.Millisecond) {
		if cmp.Or(s.staleProjection, s.chain.projection).ID().Number >= topology.AwaitedEpoch {
			break
		}
	}
	return nil
}

func (s *mockServer) checkEpoch(epoch cluster.EpochID, expected cluster.Member) error {
	if epoch.Number != s.chain.projection.Epoch || expected.Name != s.server.Name {
		return &Error{Code: ErrWrongEpoch, Projection: s.chain.projection}
	}
	return nil
}

func (s *mockServer) serveWrite(write *protocol.WriteRequest, payload []byte) ([]byte, error) {
	chain, projection := s.chain, s.chain.projection
	if err := s.checkEpoch(write.Epoch, projection.Head()); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(chain.entries, func(e record.Entry) bool {
		return write.IsRetry && e.Key == write.Key && (e.Request == write.Request || write.Key != record.Digest{})
	})
	entry := record.Entry{Record: write.Record, UnixNanos: s.process.Now().UnixNano()}
	forwardKey := record.ComputeForwardKey(write.Key, write.Hop)
	if index < 0 && !write.NamesFile() {
		index = slices.IndexFunc(chain.entries, func(e record.Entry) bool { return e.Key == forwardKey })
	}
	if write.IsForward {
		entry.Key = forwardKey
	}
	switch {
	case index >= 0:
		entry = chain.entries[index]
	case !projection.IsWritable():
		return nil, protocol.Errorf(ErrUnavailable, "the epoch has one member")
	case chain.isFull && write.Kind != record.KindRedirect && (write.Kind != record.KindObject || write.Length > 4<<10):
		return nil, protocol.Errorf(ErrNoSpace, "the chain is full")
	case write.Kind == record.KindObject && chain.findObject(write.Name) >= 0:
		return nil, protocol.Errorf(ErrWritten, "the object exists")
	case write.IsRepeatOnly:
		return nil, &Error{Code: ErrOverloaded, RetryAfterMilliseconds: 1}
	default:
		if write.Kind == record.KindAppend || write.Kind == record.KindReserve {
			entry.Name = record.FileName{Prefix: write.Name, Chain: projection.Chain, Epoch: projection.ID()}.String()
			for _, e := range chain.entries {
				if e.Name == entry.Name {
					entry.Offset = max(entry.Offset, e.Range().End)
				}
			}
		}
		if !chain.isForgetful {
			chain.entries, chain.payloads = append(chain.entries, entry), append(chain.payloads, bytes.Clone(payload))
		}
	}
	if entry.Key == forwardKey {
		return nil, &Error{Code: ErrNoSpace, NextChain: new(uint32(entry.Offset))}
	}
	receipt := protocol.Receipt{File: entry.Name, Offset: entry.Offset, Length: entry.Length, Checksum: entry.Checksum, Copies: len(projection.Members)}
	if entry.Kind == record.KindRedirect {
		receipt.Copies = 2
	}
	file, _ := protocol.ParseFileName(entry.Name)
	if entry.Kind == record.KindRedirect && write.Kind == record.KindAppend {
		return nil, &Error{Code: ErrNoSpace, NextChain: &file.Chain, BoundBlob: &receipt}
	}
	return receipt.Append(nil), nil
}

func (s *mockServer) serveCompare(body []byte) ([]byte, error) {
	var compare protocol.CompareRequest
	payload, err := compare.Decode(body)
	if err := cmp.Or(err, s.checkEpoch(compare.Epoch, s.chain.projection.Head())); err != nil {
		return nil, err
	}
	if compare.IsReadForbidden && s.chain.readForbiddenError != nil {
		return nil, s.chain.readForbiddenError
	}
	index := slices.IndexFunc(s.chain.entries, func(e record.Entry) bool {
		return isChunk(&e) && e.Name == compare.Name && e.Offset == compare.Offset
	})
	if compare.Target == protocol.CompareInline {
		index = s.chain.findObject(compare.Name)
	}
	if index < 0 {
		return nil, protocol.Errorf(ErrNotFound, "no such record")
	}
	entry, stored := s.chain.entries[index], s.chain.payloads[index]
	if compare.Target == protocol.CompareInline {
		decoded, err := manifest.Decode(stored)
		if err != nil {
			return nil, err
		}
		stored = decoded.Inline
	}
	if compare.Target != protocol.CompareReadability && !bytes.Equal(stored, payload) {
		return nil, protocol.Errorf(ErrWritten, "other bytes are stored")
	}
	receipt := protocol.Receipt{File: entry.Name, Offset: entry.Offset, Length: entry.Length, Checksum: entry.Checksum, Copies: len(s.chain.projection.Members)}
	return receipt.Append(nil), nil
}

func (c *mockChain) findObject(name string) int {
	return slices.IndexFunc(c.entries, func(e record.Entry) bool { return e.Kind == record.KindObject && e.Name == name })
}

func isChunk(e *record.Entry) bool {
	return e.Kind == record.KindAppend || e.Kind == record.KindWrite
}

func (s *mockServer) serveRead(body []byte) ([]byte, error) {
	var read protocol.ReadRequest
	reader := s.chain.projection.Tail()
	if s.chain.doAllMembersRead {
		reader.Name = s.server.Name
	}
	if err := cmp.Or(read.Decode(body), s.checkEpoch(read.Epoch, reader)); err != nil {
		return nil, err
	}
	if read.Mode == protocol.ReadRanges {
		return nil, protocol.Errorf(ErrInvalidArgument, "the mock does not read several ranges")
	}
	var data []byte
	if read.Mode == protocol.ReadManifest {
		index := s.chain.findObject(read.Name)
		if index < 0 {
			return nil, protocol.Errorf(ErrNotFound, "no such object")
		}
		data = s.chain.payloads[index]
	}
	for read.Mode != protocol.ReadManifest && uint64(len(data)) < read.Length {
		offset := read.Offset + uint64(len(data))
		index := slices.IndexFunc(s.chain.entries, func(e record.Entry) bool {
			return isChunk(&e) && e.Name == read.Name && e.Offset <= offset && offset < e.Range().End
		})
		if index < 0 {
			return nil, protocol.Errorf(ErrUnwritten, "offset %d", offset)
		}
		if s.chain.payloads[index] == nil {
			return nil, protocol.Errorf(ErrDataLost, "offset %d is damaged in every copy", offset)
		}
		rest := s.chain.payloads[index][offset-s.chain.entries[index].Offset:]
		data = append(data, rest[:min(uint64(len(rest)), read.Length-uint64(len(data)))]...)
	}
	if read.Mode == protocol.ReadCheck {
		data = nil
	}
	s.chain.readBytes += uint64(len(data))
	return append(codec.AppendUint64(nil, uint64(checksum.Compute(data))), data...), nil
}

func (s *mockServer) serveList(request *transport.Request) ([]byte, error) {
	var list protocol.ListRequest
	if err := cmp.Or(request.DecodeJSON(&list), s.checkEpoch(list.Epoch, s.chain.projection.Tail())); err != nil {
		return nil, err
	}
	query, version := list.Query, s.mock.clusterMap.ChainsVersion
	if query.Kind != protocol.QueryChunks && list.MapVersion < version {
		return nil, &Error{Code: ErrWrongEpoch, MapVersion: version}
	}
	var entries []record.Entry
	for _, e := range s.chain.entries {
		isNameListed := strings.HasPrefix(e.Name, query.Name) && e.Name > query.After
		switch {
		case query.Kind == protocol.QueryChunks && isChunk(&e) && e.Name == query.Name && e.Range().Overlaps(query.Range):
			s.chain.listedChunkCount++
			entries = append(entries, e)
		case query.Kind == protocol.QueryFiles && isChunk(&e) && isNameListed:
			entries = append(entries, record.Entry{Record: record.Record{Name: e.Name, Length: e.Range().End}})
		case query.Kind == protocol.QueryObjects && e.Kind == record.KindObject && isNameListed:
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(a, b record.Entry) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Offset, b.Offset), cmp.Compare(b.Length, a.Length))
	})
	entries = slices.CompactFunc(entries, func(a, b record.Entry) bool { return a.Name == b.Name && a.Offset == b.Offset })
	return (&protocol.ListResponse{Entries: entries[:min(len(entries), query.Limit)], HasUnidentifiedLoss: s.chain.hasWaivedLoss}).Append(nil), nil
}

// interceptWrites returns an intercept function that calls action for each write.
func interceptWrites(action func() error) func(protocol.Type) error {
	return func(requestType protocol.Type) error {
		if requestType != protocol.TypeWrite {
			return nil
		}
		return action()
	}
}
