package bench

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const bareDialTimeout = 10 * time.Second

// BareConfig makes a load append through the protocol alone, without the client's retries, probes and windows.
// That takes 40% less of the CPU that a local cluster needs too. See journal/append-path.md.
type BareConfig struct {
	Network platform.Network
	Token   string
}

func (c *Config) validateBare() error {
	if c.Bare != nil && (c.IsStream || c.InFlight > 1 || c.Prefixes > c.Connections || c.AppendTimeout > 0) {
		return errors.New("bare needs one prefix and one append in flight per connection, and excludes stream")
	}
	return nil
}

func (l *Load) prepareBareWriters(ctx context.Context) error {
	if l.config.Bare == nil {
		return nil
	}
	m, err := l.clients[0].ClusterMap(ctx)
	if err != nil {
		return err
	}
	for _, c := range l.connections {
		c.bare = newBareWriter(*l.config.Bare, m, l.prefixes.choosePrefix(c.index))
	}
	return nil
}

// bareWriter appends to the first chain of one prefix. The calling task sends the request and reads the receipt.
// It is safe for concurrent use, and appends in turn.
type bareWriter struct {
	config BareConfig
	chain  *cluster.Chain

	mutex sync.Mutex
	// conn leads to the head of write.Epoch. It is nil at first and after a failure.
	conn     *transport.Conn
	socket   platform.Conn
	deadline time.Time
	// write is the last request, and encoded its encoding.
	write   protocol.WriteRequest
	encoded []byte
}

func newBareWriter(config BareConfig, m *cluster.Map, prefix string) *bareWriter {
	var writer record.Digest
	binary.LittleEndian.PutUint64(writer[:], rand.Uint64())
	write := record.Record{Kind: record.KindAppend, Name: prefix, Request: record.RequestID{Writer: record.BindWriter(writer, prefix)}}
	return &bareWriter{config: config, chain: &m.Chains[placement.Rank(m.Chains, []byte(prefix))[0]], write: protocol.WriteRequest{Record: write}}
}

// appendBlob makes one attempt, which begins at start.
func (w *bareWriter) appendBlob(payload *buffer.Buffer, start time.Time) (client.Receipt, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.conn == nil {
		if err := w.connectToHead(); err != nil {
			return client.Receipt{}, err
		}
	}
	w.extendDeadline(start)
	w.write.Acknowledged = w.write.Request.Sequence
	w.write.Request.Sequence++
	w.write.Length, w.write.Checksum = uint64(len(payload.Bytes)), checksum.Compute(payload.Bytes)
	w.encoded = w.write.Append(w.encoded[:0])
	var receipt protocol.Receipt
	if err := w.call(protocol.TypeWrite, w.encoded, payload.Retain(), receipt.Decode); err != nil {
		w.disconnect()
		return client.Receipt{}, err
	}
	return client.Receipt{File: receipt.File, Offset: int64(receipt.Offset), Length: int64(receipt.Length), Checksum: receipt.Checksum, Copies: receipt.Copies}, nil
}

// connectToHead tries each server of the chain, until one names itself as the head.
func (w *bareWriter) connectToHead() error {
	errs := []error{fmt.Errorf("no server of chain %d is its head", w.chain.ID)}
	for _, server := range w.chain.UsableServers() {
		projection, err := w.connect(server.Address)
		if err == nil && projection != nil && projection.Head().Name == server.Name {
			w.write.Epoch = projection.ID()
			return nil
		}
		errs = append(errs, err)
		w.disconnect()
	}
	return errors.Join(errs...)
}

// connect returns the latest projection of the server at address, or nil if it has none.
func (w *bareWriter) connect(address string) (*cluster.Projection, error) {
	socket, err := w.config.Network.Dial(address, bareDialTimeout)
	if err != nil {
		return nil, err
	}
	w.socket, w.conn, w.deadline = socket, transport.NewConn(platform.System{}, socket), time.Time{}
	w.extendDeadline(time.Now())
	w.conn.SendHello(w.config.Token)
	if err := w.conn.ReadHelloResponse(); err != nil {
		return nil, err
	}
	var response protocol.TopologyResponse
	request := transport.EncodeJSON(protocol.TopologyRequest{MapFormat: cluster.LatestFormat})
	err = w.call(protocol.TypeTopology, request, nil, func(body []byte) error { return json.Unmarshal(body, &response) })
	return response.Projection, err
}

// extendDeadline moves the deadline at most once a second, since that modifies a timer.
func (w *bareWriter) extendDeadline(now time.Time) {
	if w.deadline.Sub(now) < client.DefaultTimeout {
		w.deadline = now.Add(client.DefaultTimeout + time.Second)
		_ = w.socket.SetReadDeadline(w.deadline) // Fails only if the next read does.
	}
}

// call takes over one reference to payload, which may be nil, and passes the response to decode.
func (w *bareWriter) call(requestType protocol.Type, prefix []byte, payload *buffer.Buffer, decode func([]byte) error) error {
	const callID = 1
	w.conn.Send(transport.Frame{Type: requestType, CallID: callID, Prefix: prefix, Payload: payload, IsImmediate: true})
	body, err := w.conn.ReadResponse(callID)
	if err != nil {
		return err
	}
	defer body.Release()
	return decode(body.Bytes)
}

// disconnect needs mutex, unless no append is running.
func (w *bareWriter) disconnect() {
	if w.conn != nil {
		w.conn.Close()
		w.conn = nil
	}
}
