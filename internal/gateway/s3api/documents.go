package s3api

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	xmlContentType = "application/xml"
	// maxDocumentBytes holds the list of 10,000 parts with their checksums.
	maxDocumentBytes = 4 << 20
	// documentExpansion is the memory that a request takes for each byte of its document.
	documentExpansion = 4
	// maxMarkupCount bounds the tags and attributes of a document, at 20 for each of 10,000 parts.
	// Decoding takes up to markupBytes for each, however short it is.
	maxMarkupCount = 20 * maxPartNumber
	markupBytes    = 128
	// keepAliveInterval is below the shortest read timeout of the SDKs, which is 3 s.
	keepAliveInterval = 2 * time.Second
)

// formatRootName returns the name of a response's root element.
func formatRootName(name string) xml.Name {
	return xml.Name{Space: "http://s3.amazonaws.com/doc/2006-03-01/", Local: name}
}

// formatTime has whole seconds, so that a listing agrees with Last-Modified.
func formatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05") + ".000Z" }

func sendXML(x *frontend.Exchange, document any) error {
	encoded, err := xml.Marshal(document)
	if err != nil {
		return fmt.Errorf("encode response: %w", err)
	}
	return x.SendBody(xmlContentType, append([]byte(xml.Header), encoded...))
}

// readXML decodes the verified request body. An empty one leaves document unchanged.
func (x *exchange) readXML(document any) error {
	if x.Request.ContentLength == 0 {
		return nil
	}
	source, err := x.openBody(objectChecksum{})
	if err != nil {
		return err
	}
	if err := x.Memory.GrowTo(documentExpansion * int(min(source.boundSize(), maxDocumentBytes))); err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.LimitReader(source, maxDocumentBytes+1))
	if err != nil {
		return err
	}
	if len(encoded) > maxDocumentBytes {
		return protocol.Errorf(malformedXML, "the request body has more than %d bytes", maxDocumentBytes)
	}
	markupCount := bytes.Count(encoded, []byte("<")) + bytes.Count(encoded, []byte("="))
	if markupCount > maxMarkupCount {
		return protocol.Errorf(malformedXML, "the request body has about %d tags and attributes, the limit is %d", markupCount, maxMarkupCount)
	}
	if err := x.Memory.GrowTo(documentExpansion*len(encoded) + markupBytes*markupCount); err != nil {
		return err
	}
	if err := xml.Unmarshal(encoded, document); err != nil {
		return protocol.Errorf(malformedXML, "the request body is not the expected XML: %.200v", err)
	}
	return nil
}

// sendSlowResult answers with the document of a write that can take minutes. As in S3, white space
// keeps the connection alive meanwhile, and a later failure is an error document in the 200
// response. The AWS CLI would exit with 0 after an abort. write must not touch the response.
func (x *exchange) sendSlowResult(write func() (document any, err error)) error {
	x.Header.Set("Content-Type", xmlContentType)
	finished := make(chan struct{})
	hasStarted := make(chan bool, 1)
	go func() { hasStarted <- x.sendWhiteSpace(finished) }()
	document, err := func() (any, error) {
		defer close(finished)
		return write()
	}()
	isCommitted := <-hasStarted
	if err != nil {
		x.AcceptsLateError = isCommitted
		return err
	}
	x.EndTokenChecks()
	if isCommitted {
		if x.IsLossUnreported() {
			_, _ = io.WriteString(x, lossComment) // The next write repeats its error.
		}
		return xml.NewEncoder(x).Encode(document)
	}
	return sendXML(x.Exchange, document)
}

// lossComment replaces the header of a waived loss in a response that has begun before the loss was known.
const lossComment = "<!-- has_unidentified_loss -->"

// sendWhiteSpace returns once finished is closed, and reports whether it has begun the response.
func (x *exchange) sendWhiteSpace(finished <-chan struct{}) (hasStarted bool) {
	ticker := time.NewTicker(keepAliveInterval)
	defer ticker.Stop()
	for text := xml.Header; ; text = " " {
		select {
		case <-finished:
			return hasStarted
		case <-ticker.C:
		}
		// In HTTP/1.0 an aborted response looks complete.
		if !x.Request.ProtoAtLeast(1, 1) {
			return false
		}
		// The write may still fail. See sendError.
		x.CloseAfterResponse()
		if _, err := io.WriteString(x, text); err != nil {
			return hasStarted
		}
		hasStarted = true
		x.Flush()
	}
}
