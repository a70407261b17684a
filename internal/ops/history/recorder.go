package history

import (
	"bytes"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Recorder timestamps operations on a monotonic clock and passes them to a sink.
// It is safe for concurrent use.
type Recorder struct {
	runtime platform.Runtime
	origin  time.Time
	sink    func(Operation)
}

// NewRecorder returns a recorder. sink, such as Writer.Write, must be safe for concurrent use.
func NewRecorder(runtime platform.Runtime, sink func(Operation)) *Recorder {
	return &Recorder{runtime, runtime.Now(), sink}
}

func (r *Recorder) readClock() int64 {
	return r.origin.UnixNano() + int64(r.runtime.Now().Sub(r.origin))
}

// StartFault is called before a fault is injected, and end after it was undone.
func (r *Recorder) StartFault(description string) (end func()) {
	start := r.readClock()
	return func() {
		r.sink(Operation{Kind: KindFault, Name: description, Start: start, End: r.readClock()})
	}
}

// RecordEpoch states that epoch of chain is committed by now.
func (r *Recorder) RecordEpoch(chain uint32, epoch uint64) {
	now := r.readClock()
	r.sink(Operation{Kind: KindEpoch, Chain: chain, Epoch: epoch, Start: now, End: now})
}

// Client records each call of a client. Every method returns the recorded operation.
type Client struct {
	recorder *Recorder
	client   *client.Client
	// origin holds the fields that all operations of this client share.
	origin Operation
}

// Wrap returns a client whose operations are recorded under name.
func (r *Recorder) Wrap(name string, c *client.Client) *Client {
	return &Client{r, c, Operation{Client: name}}
}

// Direct returns a view that sends one request in epoch to address, a server of chain.
func (c *Client) Direct(address string, chain uint32, epoch uint64) *Client {
	return &Client{c.recorder, c.client.Direct(address, epoch), Operation{Client: c.origin.Client, Server: address, Chain: chain, Epoch: epoch}}
}

func (c *Client) record(o Operation, call func(o *Operation) error) Operation {
	o.Client = c.origin.Client
	o.Server = c.origin.Server
	o.Chain = c.origin.Chain
	o.Epoch = c.origin.Epoch
	o.Start = c.recorder.readClock()
	err := call(&o)
	o.End = c.recorder.readClock()
	if err != nil {
		o.Error = protocol.AsError(err).Code
		o.Message = err.Error()
		o.HasUnidentifiedLoss = client.HasUnidentifiedLoss(err)
		o.Result = Descriptor{}
		o.Copies = 0
		o.Data = nil
		o.Entries = nil
	}
	c.recorder.sink(o)
	return o
}

// recordListing also records whether the listing reports a waived loss.
func (c *Client) recordListing(ctx context.Context, o Operation, list func(context.Context, *Operation) error) Operation {
	return c.record(o, func(o *Operation) error {
		var hasLoss atomic.Bool
		err := list(client.WithLossReport(ctx, func() { hasLoss.Store(true) }), o)
		o.HasUnidentifiedLoss = hasLoss.Load()
		return err
	})
}

// recordWrite generates the payload of o and records call.
func (c *Client) recordWrite(o Operation, call func(o *Operation, payload []byte) error) Operation {
	payload := GeneratePayload(o.Seed, o.Length)
	o.Checksum = checksum.Compute(payload)
	return c.record(o, func(o *Operation) error { return call(o, payload) })
}

func (o *Operation) setReceipt(receipt client.Receipt, err error) error {
	o.Result = Descriptor{receipt.File, uint64(receipt.Offset), uint64(receipt.Length), receipt.Checksum}
	o.Copies = receipt.Copies
	return err
}

func collectEntries[T any](o *Operation, listing iter.Seq2[T, error], convert func(T) Descriptor) error {
	for item, err := range listing {
		if err != nil {
			return err
		}
		o.Entries = append(o.Entries, convert(item))
	}
	return nil
}

func convertObject(object client.Object) Descriptor {
	return Descriptor{Name: object.Name, Length: uint64(object.Size), Checksum: object.Checksum}
}

// Append appends the payload of seed. An empty key means no idempotency key.
func (c *Client) Append(ctx context.Context, prefix string, seed, length uint64, isPinned bool, key string) Operation {
	var options []client.AppendOption
	if isPinned {
		options = append(options, client.Pinned())
	}
	if key != "" {
		options = append(options, client.WithIdempotencyKey(key))
	}
	request := Operation{Kind: KindAppend, Name: prefix, Seed: seed, Length: length, IsPinned: isPinned, Key: key}
	return c.recordWrite(request, func(o *Operation, payload []byte) error {
		return o.setReceipt(c.client.Append(ctx, prefix, payload, options...))
	})
}

// Reserve reserves length bytes.
func (c *Client) Reserve(ctx context.Context, prefix string, length uint64) Operation {
	return c.record(Operation{Kind: KindReserve, Name: prefix, Length: length}, func(o *Operation) error {
		return o.setReceipt(c.client.Reserve(ctx, prefix, int64(length)))
	})
}

// Write writes the payload of seed.
func (c *Client) Write(ctx context.Context, file string, offset, seed, length uint64) Operation {
	return c.recordWrite(Operation{Kind: KindWrite, Name: file, Offset: offset, Seed: seed, Length: length}, func(o *Operation, payload []byte) error {
		return o.setReceipt(c.client.Write(ctx, file, int64(offset), payload))
	})
}

// Read reads a range.
func (c *Client) Read(ctx context.Context, file string, offset, length uint64) Operation {
	return c.record(Operation{Kind: KindRead, Name: file, Offset: offset, Length: length}, func(o *Operation) error {
		data, err := c.client.Read(ctx, file, int64(offset), int64(length))
		o.Data = encodeSpans(data)
		return err
	})
}

// FileSize asks for the size of a file.
func (c *Client) FileSize(ctx context.Context, file string) Operation {
	return c.record(Operation{Kind: KindFileSize, Name: file}, func(o *Operation) error {
		size, err := c.client.FileSize(ctx, file)
		o.Result = Descriptor{Name: file, Length: uint64(size)}
		return err
	})
}

// ListChunks lists the written ranges of a file.
func (c *Client) ListChunks(ctx context.Context, file string) Operation {
	return c.recordListing(ctx, Operation{Kind: KindListChunks, Name: file}, func(ctx context.Context, o *Operation) error {
		return collectEntries(o, c.client.ListChunks(ctx, file, client.AllowIncompleteChunks()), func(chunk client.Chunk) Descriptor {
			return Descriptor{Offset: uint64(chunk.Offset), Length: uint64(chunk.Length), Checksum: chunk.Checksum}
		})
	})
}

// ListFiles lists the files of a prefix and of the prefixes below it.
func (c *Client) ListFiles(ctx context.Context, prefix string) Operation {
	return c.recordListing(ctx, Operation{Kind: KindListFiles, Name: prefix}, func(ctx context.Context, o *Operation) error {
		return collectEntries(o, c.client.ListFiles(ctx, prefix), func(file client.File) Descriptor {
			return Descriptor{Name: file.Name, Length: uint64(file.Size)}
		})
	})
}

// Cat reads every blob of a prefix. An earlier loss of the cluster does not stop it, since Check finds any omitted blob.
func (c *Client) Cat(ctx context.Context, prefix string) Operation {
	return c.record(Operation{Kind: KindCat, Name: prefix}, func(o *Operation) error {
		return collectEntries(o, c.client.Cat(ctx, prefix, client.AllowIncomplete()), func(blob client.Blob) Descriptor {
			return Descriptor{blob.File, uint64(blob.Offset), uint64(len(blob.Data)), checksum.Compute(blob.Data)}
		})
	})
}

// PutObject stores the payload of seed as an object.
func (c *Client) PutObject(ctx context.Context, name string, seed, length uint64) Operation {
	return c.recordWrite(Operation{Kind: KindPutObject, Name: name, Seed: seed, Length: length}, func(o *Operation, payload []byte) error {
		object, err := c.client.PutObject(ctx, name, bytes.NewReader(payload))
		o.Result = convertObject(object)
		return err
	})
}

// GetObject reads a whole object. The result describes the bytes that arrived.
func (c *Client) GetObject(ctx context.Context, name string) Operation {
	return c.record(Operation{Kind: KindGetObject, Name: name}, func(o *Operation) error {
		reader, err := c.client.OpenObject(ctx, name)
		if err != nil {
			return err
		}
		var content bytes.Buffer
		err = reader.WriteRange(ctx, &content, 0, reader.Size)
		o.Result = Descriptor{Name: name, Length: uint64(content.Len()), Checksum: checksum.Compute(content.Bytes())}
		return err
	})
}

// StatObject asks for the size and checksum of an object.
func (c *Client) StatObject(ctx context.Context, name string) Operation {
	return c.record(Operation{Kind: KindStatObject, Name: name}, func(o *Operation) error {
		object, err := c.client.StatObject(ctx, name)
		o.Result = convertObject(object)
		return err
	})
}

// ListObjects lists the objects whose names start with namePrefix.
func (c *Client) ListObjects(ctx context.Context, namePrefix string) Operation {
	return c.record(Operation{Kind: KindListObjects, Name: namePrefix}, func(o *Operation) error {
		return collectEntries(o, c.client.ListObjects(ctx, namePrefix), convertObject)
	})
}
