package frontend

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"io"

	"github.com/rivenmoor/chainstore/client"
)

// BlobLineEncoder writes the JSON of each blob or split frame as one line, without holding its encoded data in memory.
type BlobLineEncoder struct {
	// EscapesHTML is json.Encoder.SetEscapeHTML.
	EscapesHTML bool
	// encoder is nil between lines.
	encoder io.WriteCloser
}

// IsInLine reports whether the last blob's frame continues.
func (e *BlobLineEncoder) IsInLine() bool { return e.encoder != nil }

// Encode ends the line unless the frame of blob continues. All pieces of a frame need the same output.
func (e *BlobLineEncoder) Encode(output io.Writer, blob client.Blob) error {
	const lineEnd = "\"}\n"
	data := blob.Data
	if e.encoder == nil {
		blob.Data = []byte{}
		var line bytes.Buffer
		start := json.NewEncoder(&line)
		start.SetEscapeHTML(e.EscapesHTML)
		// It ends with the empty string of Data.
		if err := start.Encode(blob); err != nil {
			return err
		}
		if _, err := output.Write(line.Bytes()[:line.Len()-len(lineEnd)]); err != nil {
			return err
		}
		e.encoder = base64.NewEncoder(base64.StdEncoding, output)
	}
	if _, err := e.encoder.Write(data); err != nil || blob.Remaining > 0 {
		return err
	}
	closeError := e.encoder.Close()
	e.encoder = nil
	_, err := io.WriteString(output, lineEnd)
	return cmp.Or(closeError, err)
}
