//go:build long

package rules

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	dataDirectory    = "/data"
	frameHeaderBytes = 16
	reserveBytes     = 64 << 10
)

var diskDirectories = []string{dataDirectory + "/0", dataDirectory + "/1"}

// machine is a host with two disks and at most one server process.
type machine struct {
	script *script
	name   string
	host   *network.Host
	disks  *memoryfilesystem.FileSystem
	// fileSystem is disks, or a view of it that the next process gets.
	fileSystem filesystem.FileSystem
	// server is nil until process has started.
	process *scheduler.Process
	server  *server.Server

	// scrubBytesPerSecond applies to the next process.
	scrubBytesPerSecond uint64

	// configureStore, unless nil, changes the configuration of the next process.
	configureStore func(*storage.Config)

	isRegistryUnreachable bool
	// isDialBlocked makes new outgoing connections time out. Established ones keep working.
	isDialBlocked bool
	// isAcceptBlocked leaves new incoming connections in the listener's backlog.
	isAcceptBlocked bool
	// registryDelay is how long the registry stays unreachable after the next request, as with a hung node.
	registryDelay time.Duration
	// dialDelay is the duration of the handshakes of a new outgoing connection.
	dialDelay time.Duration
	// isSyncBlocked makes every sync of a log file wait.
	isSyncBlocked bool
	// isMarkBlocked makes every sync of a persist mark wait.
	isMarkBlocked bool
	// hasSlowLogDisk makes the speed test of the next process fail.
	hasSlowLogDisk bool
	// injectDiskError, unless nil, returns the error of a filesystem operation.
	injectDiskError func(operation memoryfilesystem.Operation, path string) error
	// filterFrame, unless nil, may modify the body of an outgoing frame, and drops the
	// frame by returning false. address is empty on an accepted connection.
	filterFrame func(frameType protocol.Type, address string, body []byte) bool
}

func (m *machine) String() string { return m.name }

func (s *script) addMachine(name string) *machine {
	m := &machine{script: s, name: name, host: s.network.AddHost(name + ":1"), disks: memoryfilesystem.New()}
	m.disks.Hook = m.simulateDisk
	m.fileSystem = m.disks
	m.hasSlowLogDisk = !s.hasMarks && !s.hasOldMap
	s.machines = append(s.machines, m)
	m.startWithFormat()
	return m
}

func describeServers(machines ...*machine) (servers []cluster.Server) {
	for _, m := range machines {
		servers = append(servers, cluster.Server{Name: m.name, Address: m.host.Address})
	}
	return servers
}

func (m *machine) start()           { m.startProcess(false) }
func (m *machine) startWithFormat() { m.startProcess(true) }

func (m *machine) startProcess(formatEmpty bool) {
	m.process = m.script.scheduler.NewProcess(m.name)
	sockets := filteredNetwork{m.host.Attach(m.process), m}
	m.process.Go(func() { m.script.scheduler.Stop(m.runServer(sockets, formatEmpty)) })
}

func (m *machine) runServer(sockets platform.Network, formatEmpty bool) error {
	s := m.script
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(s.scheduler.Elapsed().Round(time.Millisecond))
		}
		return attribute
	}
	logger := slog.New(slog.NewTextHandler(&s.serverLog, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useVirtualTime})).With("machine", m.name)
	listener, err := sockets.Listen(m.host.Address)
	if err != nil {
		return err
	}
	config := storage.Config{
		ClusterID: clusterID, ServerName: m.name, Directories: diskDirectories, FormatEmpty: formatEmpty, ReserveBytes: reserveBytes,
		Runtime: m.process, FileSystem: m.fileSystem, Logger: logger, OpenCatalog: memorycatalog.NewOpener(m.process, m.disks),
	}
	if m.configureStore != nil {
		m.configureStore(&config)
	}
	openStore := func(chain storage.Chain) (*storage.Store, error) {
		config.Chain = chain
		return storage.Open(config)
	}
	m.server, err = server.New(server.Config{
		ClusterID: clusterID, Name: m.name, Runtime: m.process, Network: sockets, Listener: listener,
		Registry: registryClient{&s.registry, m}, OpenStore: openStore, Logger: logger, ScrubBytesPerSecond: m.scrubBytesPerSecond,
	})
	if err != nil {
		return err
	}
	return m.server.Run()
}

// kill ends the process, closes its connections and drops its unsynced data.
func (m *machine) kill() {
	m.process.Kill()
	m.server = nil
	m.host.CloseSockets()
	m.disks.Crash(nil)
}

func (s *script) killAll() {
	for _, m := range s.machines {
		m.kill()
	}
}

func (s *script) restartAll() {
	s.Helper()
	s.killAll()
	for _, m := range s.machines {
		m.start()
	}
	s.waitForMembers(s.machines...)
}

// getStatus returns the zero status while the server is down.
func (m *machine) getStatus() protocol.ServerStatus {
	if m.server == nil {
		return protocol.ServerStatus{}
	}
	return m.server.Status()
}

func isLogPath(path string) bool { return strings.Contains(path, "/logs/") }

func (m *machine) simulateDisk(operation memoryfilesystem.Operation, path string) error {
	m.script.sleep(10 * time.Microsecond)
	for operation == memoryfilesystem.OperationSync && (m.isSyncBlocked && isLogPath(path) || m.isMarkBlocked && isMarkPath(path)) {
		m.script.sleep(pollInterval)
	}
	if m.hasSlowLogDisk && operation == memoryfilesystem.OperationSync && strings.HasSuffix(path, "/speed-test") {
		m.script.sleep(4 * time.Millisecond)
	}
	if m.injectDiskError != nil {
		return m.injectDiskError(operation, path)
	}
	return nil
}

// findPayload returns where payload is synced in a log file, or an empty path.
func (m *machine) findPayload(payload string) (path string, offset int64) {
	m.disks.VisitDurable(dataDirectory, func(candidate string, data []byte) {
		if index := bytes.Index(data, []byte(payload)); index >= 0 && isLogPath(candidate) {
			path = candidate
			offset = int64(index)
		}
	})
	return path, offset
}

func (m *machine) holdsPayload(payload string) bool {
	path, _ := m.findPayload(payload)
	return path != ""
}

func (m *machine) corruptPayload(payload string) { m.disks.FlipBit(m.findPayload(payload)) }

// unmountDisk leaves an empty directory in place of the disk that holds payload.
func (m *machine) unmountDisk(payload string) {
	path, _ := m.findPayload(payload)
	directory, _, _ := strings.Cut(path, "/logs/")
	m.disks.Delete(directory)
}

// dropFrames loses the frames of one type that m sends to receivers, or to anyone if
// there are none, until restore is called.
func (m *machine) dropFrames(droppedType protocol.Type, receivers ...*machine) (restore func()) {
	previous := m.filterFrame
	m.filterFrame = func(frameType protocol.Type, address string, body []byte) bool {
		isReceiver := len(receivers) == 0 || slices.ContainsFunc(receivers, func(receiver *machine) bool { return receiver.host.Address == address })
		return (frameType != droppedType || !isReceiver) && (previous == nil || previous(frameType, address, body))
	}
	return func() { m.filterFrame = previous }
}

// filteredNetwork applies machine.filterFrame to every connection.
type filteredNetwork struct {
	platform.Network
	machine *machine
}

func (n filteredNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	if n.machine.isDialBlocked {
		n.machine.script.sleep(timeout)
		return nil, os.ErrDeadlineExceeded
	}
	if n.machine.dialDelay > 0 {
		n.machine.script.sleep(n.machine.dialDelay)
	}
	conn, err := n.Network.Dial(address, timeout)
	if err != nil {
		return nil, err
	}
	return &filteredConn{Conn: conn, machine: n.machine, address: address}, nil
}

func (n filteredNetwork) Listen(address string) (platform.Listener, error) {
	listener, err := n.Network.Listen(address)
	return filteredListener{listener, n.machine}, err
}

type filteredListener struct {
	platform.Listener
	machine *machine
}

func (l filteredListener) Accept() (platform.Conn, error) {
	conn, err := l.Listener.Accept()
	for l.machine.isAcceptBlocked {
		l.machine.script.sleep(100 * time.Millisecond)
	}
	return &filteredConn{Conn: conn, machine: l.machine}, err
}

type filteredConn struct {
	platform.Conn
	machine *machine
	address string
	// partialFrame is held back until its last part is written.
	partialFrame []byte
}

// WriteBuffers relies on package transport, which never splits a header.
func (c *filteredConn) WriteBuffers(buffers [][]byte) error {
	var kept [][]byte
	data := append(c.partialFrame, bytes.Join(buffers, nil)...)
	for len(data) > 0 && len(data) >= frameHeaderBytes+int(binary.LittleEndian.Uint32(data[4:])) {
		frame := data[:frameHeaderBytes+binary.LittleEndian.Uint32(data[4:])]
		if filter := c.machine.filterFrame; filter == nil || filter(protocol.Type(frame[3]), c.address, frame[frameHeaderBytes:]) {
			kept = append(kept, frame)
		}
		data = data[len(frame):]
	}
	c.partialFrame = data
	if len(kept) == 0 {
		return nil
	}
	return c.Conn.WriteBuffers(kept)
}
