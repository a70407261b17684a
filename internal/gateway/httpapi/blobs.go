package httpapi

import (
	"bufio"
	"cmp"
	"encoding/base64"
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
	if !x.Request.ProtoAtLeast(1, 1) {
		return protocol.Errorf(protocol.InvalidArgument, "a blob stream needs HTTP/1.1: in %s an aborted response looks complete", x.Request.Proto)
	}
	times, err := timerange.Parse(x.findQueryValue("since"), x.findQueryValue("until"), time.Now())
	if err != nil {
		return err
	}
	options := []client.CatOption{client.AppendedBetween(times.Since, times.Until), client.LowMemory()}
	switch value := x.query.Get("allow_incomplete"); {
	case value == "true":
		options = append(options, client.AllowIncomplete())
	case value != "false" && x.query.Has("allow_incomplete"):
		return protocol.Errorf(protocol.InvalidArgument, "query parameter allow_incomplete=%.100q is not true or false", value)
	}
	if err := x.Memory.GrowTo(blobStreamBytes); err != nil {
		return err
	}
	x.Header.Set("Content-Type", "application/x-ndjson")
	output := bufio.NewWriterSize(x, blobStreamBufferBytes)
	for blob, err := range h.BulkClient.Cat(x.Context, x.Name, options...) {
		if err != nil || x.Request.Method == http.MethodHead {
			return frontend.ClassifyReadError(err)
		}
		if err := writeBlobLine(output, blob); err != nil {
			return err
		}
	}
	return output.Flush()
}

// findQueryValue returns nil for an absent parameter.
func (x *exchange) findQueryValue(name string) *string {
	if !x.query.Has(name) {
		return nil
	}
	return new(x.query.Get(name))
}

// writeBlobLine writes the JSON of blob without holding its encoded data in memory.
func writeBlobLine(output *bufio.Writer, blob client.Blob) error {
	const lineEnd = `"}`
	data := blob.Data
	blob.Data = []byte{}
	line, err := json.Marshal(blob) // It ends with the empty string of Data.
	if err != nil {
		return err
	}
	// A bufio.Writer repeats its first error, so only the last writes are checked.
	_, _ = output.Write(line[:len(line)-len(lineEnd)])
	encoder := base64.NewEncoder(base64.StdEncoding, output)
	_, _ = encoder.Write(data)
	closeError := encoder.Close()
	_, err = output.WriteString(lineEnd + "\n")
	return cmp.Or(closeError, err)
}
