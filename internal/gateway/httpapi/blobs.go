package httpapi

import (
	"bufio"
	"cmp"
	"encoding/json"
	"net/http"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/timerange"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// blobStreamBytes is the memory charge for a Cat with client.LowMemory.
	blobStreamBytes = 16 << 20
	// A failure within the first blobStreamBufferBytes still gets a status code.
	blobStreamBufferBytes = 64 << 10
)

// readBlobs streams the blobs of the prefix x.Name in order, as one line of JSON each.
func (h *handler) readBlobs(x *exchange) error {
	times, timeError := timerange.Parse(x.findQueryValue("since"), x.findQueryValue("until"), time.Now())
	allowsIncomplete, incompleteError := x.parseQueryFlag("allow_incomplete")
	isFollowing, followError := x.parseQueryFlag("follow")
	if err := cmp.Or(requireChunkedResponse(x), timeError, incompleteError, followError); err != nil {
		return err
	}
	options := []client.CatOption{client.AppendedBetween(times.Since, times.Until), client.LowMemory(), client.SplitFrames(), client.ReuseData()}
	if allowsIncomplete {
		options = append(options, client.AllowIncomplete())
	}
	if !isFollowing && x.query.Has("position") {
		return protocol.Errorf(protocol.InvalidArgument, "query parameter position needs follow=true")
	}
	if isFollowing {
		return h.followBlobs(x, options)
	}
	if err := x.Memory.AcquireFixedDownload(blobStreamBytes); err != nil {
		return err
	}
	x.Header.Set("Content-Type", "application/x-ndjson")
	output := bufio.NewWriterSize(x, blobStreamBufferBytes)
	lines := blobLineWriter{output: output}
	for blob, err := range h.BulkClient.Cat(x.Context, x.Name, append(options, client.ReportOmissions(lines.addOmission))...) {
		if err != nil || x.Request.Method == http.MethodHead {
			return frontend.ClassifyReadError(err)
		}
		if err := lines.writeBlob(blob); err != nil {
			return err
		}
	}
	lines.writeOmissions()
	return output.Flush()
}

func requireChunkedResponse(x *exchange) error {
	if !x.Request.ProtoAtLeast(1, 1) {
		return protocol.Errorf(protocol.InvalidArgument, "a stream of lines needs HTTP/1.1: in %s an aborted response looks complete", x.Request.Proto)
	}
	return nil
}

// parseQueryFlag returns false for an absent parameter.
func (x *exchange) parseQueryFlag(name string) (bool, error) {
	value := x.query.Get(name)
	if x.query.Has(name) && value != "true" && value != "false" {
		return false, protocol.Errorf(protocol.InvalidArgument, "query parameter %s=%.100q is not true or false", name, value)
	}
	return value == "true", nil
}

// findQueryValue returns nil for an absent parameter.
func (x *exchange) findQueryValue(name string) *string {
	if !x.query.Has(name) {
		return nil
	}
	return new(x.query.Get(name))
}

// blobLineWriter writes a line for each blob, frame and omission.
type blobLineWriter struct {
	output  *bufio.Writer
	encoder frontend.BlobLineEncoder
	// omissions wait for the start of a line.
	omissions []error
}

func (w *blobLineWriter) addOmission(omission error) { w.omissions = append(w.omissions, omission) }

// writeOmissions leaves its error to the next write.
func (w *blobLineWriter) writeOmissions() {
	for _, omission := range w.omissions {
		_ = json.NewEncoder(w.output).Encode(map[string]string{"omitted": protocol.AsError(omission).Message})
	}
	w.omissions = nil
}

// writeBlob ends the line unless the frame of blob continues.
func (w *blobLineWriter) writeBlob(blob client.Blob) error {
	if !w.encoder.IsInLine() {
		w.writeOmissions()
	}
	w.encoder.EscapesHTML = true
	return w.encoder.Encode(w.output, blob)
}
