package httpapi

// This file serves subscriptions: responses that never end, with lines of JSON and a position to resume from.

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A position follows new lines within positionInterval. It is repeated after keepAliveInterval, for the caller's and proxies' timeouts.
	positionInterval  = time.Second
	keepAliveInterval = 20 * time.Second
	// maxPositionBytes bounds the JSON of a position that a request carries.
	maxPositionBytes = 4 << 20
)

// encodePosition returns the compressed JSON of position in a form that needs no escaping in a query.
func encodePosition(position any) (string, error) {
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestSpeed) // The level is valid.
	if err := cmp.Or(json.NewEncoder(writer).Encode(position), writer.Close()); err != nil {
		return "", err
	}
	return base64.RawURLEncoding.EncodeToString(compressed.Bytes()), nil
}

// decodePosition is the inverse of encodePosition. It leaves position as it is if text is empty.
func decodePosition(text string, position any) error {
	if text == "" {
		return nil
	}
	encoded := io.LimitReader(flate.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(text))), maxPositionBytes)
	if err := json.NewDecoder(encoded).Decode(position); err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "query parameter position=%.100q is no position of this path: %s", text, protocol.AsError(err).Message)
	}
	return nil
}

// feedWriter writes the lines of a subscription. It is safe for concurrent use.
//
// Invariant: position has exactly the complete lines that output has got.
type feedWriter struct {
	x *exchange

	mutex    sync.Mutex
	output   *bufio.Writer
	position any
	// isInLine is true while a line is incomplete.
	isInLine, hasNewLines bool
	positionTime          time.Time
	// hasLossLine is true once the response has said that it may omit the records of a waived loss.
	hasLossLine bool
}

// writtenItem describes what a subscription has just written of an item.
type writtenItem struct {
	isInLine, hasReadySuccessor bool
}

// serveFeed calls write for each item of the subscription that open returns. write also adds the item to position.
func serveFeed[Item any](x *exchange, position any, open func(context.Context) iter.Seq2[Item, error], write func(*bufio.Writer, Item) (writtenItem, error)) error {
	x.Header.Set("Content-Type", "application/x-ndjson")
	if x.Request.Method == http.MethodHead {
		return nil
	}
	ctx, cancel := context.WithCancelCause(x.Context)
	items := open(ctx)
	w := &feedWriter{x: x, output: bufio.NewWriterSize(x, blobStreamBufferBytes), position: position}
	var ticker sync.WaitGroup
	defer ticker.Wait()
	defer cancel(nil)
	ticker.Go(func() { cancel(w.writePositions(ctx)) })
	for item, err := range items {
		if err != nil {
			return cmp.Or(context.Cause(ctx), frontend.ClassifyReadError(err))
		}
		if err := w.writeItem(func() (writtenItem, error) { return write(w.output, item) }); err != nil {
			return err
		}
	}
	return nil
}

func (w *feedWriter) writeItem(write func() (writtenItem, error)) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeLossLine()
	written, err := write()
	w.isInLine, w.hasNewLines = written.isInLine, true
	if err != nil || written.isInLine || written.hasReadySuccessor {
		return err
	}
	return w.flush()
}

func (w *feedWriter) writePositions(ctx context.Context) (err error) {
	for ticks := time.Tick(positionInterval); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		w.mutex.Lock()
		if !w.isInLine {
			err = w.flush()
		}
		w.mutex.Unlock()
	}
	return err
}

// writeLossLine reports a waived loss that a chain has named after the header was sent. The caller holds mutex.
func (w *feedWriter) writeLossLine() {
	if !w.isInLine && !w.hasLossLine && w.x.IsLossUnreported() {
		_, _ = w.output.WriteString("{\"has_unidentified_loss\":true}\n") // The next write repeats its error.
		w.hasLossLine = true
	}
}

// flush sends the buffered lines, followed by the position if that is due. The caller holds mutex.
func (w *feedWriter) flush() error {
	w.writeLossLine()
	if age := time.Since(w.positionTime); age >= keepAliveInterval || w.hasNewLines && age >= positionInterval/2 {
		encoded, err := encodePosition(w.position)
		if err != nil {
			return err
		}
		fmt.Fprintf(w.output, "{\"position\":%q}\n", encoded)
		w.positionTime, w.hasNewLines = time.Now(), false
	}
	if w.output.Buffered() == 0 && !w.hasNewLines {
		return nil
	}
	defer w.x.Flush()
	return w.output.Flush()
}

// followBlobs is readBlobs with client.Follow.
func (h *handler) followBlobs(x *exchange, options []client.CatOption) error {
	var position client.Position
	if err := decodePosition(x.query.Get("position"), &position); err != nil {
		return err
	}
	if err := x.Memory.AcquireSubscription(blobStreamBytes); err != nil {
		return err
	}
	var lines blobLineWriter
	open := func(ctx context.Context) iter.Seq2[client.Blob, error] {
		return h.BulkClient.Cat(ctx, x.Name, append(options, client.Follow(), client.ResumeFrom(&position), client.ReportOmissions(lines.addOmission))...)
	}
	return serveFeed(x, &position, open, func(output *bufio.Writer, blob client.Blob) (writtenItem, error) {
		lines.output = output
		position.Add(blob)
		return writtenItem{blob.Remaining > 0, blob.HasReadySuccessor}, lines.writeBlob(blob)
	})
}

// followObjects streams the objects below the directory x.Name, and then each new one.
func (h *handler) followObjects(x *exchange) error {
	var position client.ObjectPosition
	if err := cmp.Or(requireChunkedResponse(x), decodePosition(x.query.Get("position"), &position)); err != nil {
		return err
	}
	if err := x.Memory.AcquireSubscription(frontend.ListingBytes); err != nil {
		return err
	}
	open := func(ctx context.Context) iter.Seq2[client.ObjectEvent, error] {
		return h.Client.WatchObjects(ctx, x.Name, client.WatchConfig{Start: &position})
	}
	return serveFeed(x, &position, open, func(output *bufio.Writer, event client.ObjectEvent) (writtenItem, error) {
		position.Add(event)
		return writtenItem{hasReadySuccessor: event.HasReadySuccessor}, json.NewEncoder(output).Encode(event.Object)
	})
}
