package s3api

import (
	"cmp"
	"encoding/xml"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const sourceRangeOption = "x-amz-copy-source-range"

// sourceConditions maps the conditions on a copy's source to those of a GET request.
var sourceConditions = map[string]string{
	"x-amz-copy-source-if-match":            "If-Match",
	"x-amz-copy-source-if-none-match":       "If-None-Match",
	"x-amz-copy-source-if-modified-since":   "If-Modified-Since",
	"x-amz-copy-source-if-unmodified-since": "If-Unmodified-Since",
}

// copyResult is the response to CopyObject and UploadPartCopy.
type copyResult struct {
	XMLName      xml.Name
	ETag         string
	LastModified string
	Checksum     objectChecksum
}

// openSource returns the object that a copy reads, once the caller may read it and its conditions hold.
func (h *handler) openSource(x *exchange) (*client.ObjectReader, error) {
	path, query, _ := strings.Cut(x.options[copySourceOption], "?")
	if query != "" && query != "versionId=null" {
		return nil, protocol.Errorf(notImplemented, "the query %.100q in %s is not supported", query, copySourceOption)
	}
	name, literalName, err := decodeName(strings.TrimPrefix(path, "/"))
	if _, key, _ := strings.Cut(name, "/"); err != nil || key == "" {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%s is %.1100q, expected a percent-encoded BUCKET/KEY", copySourceOption, path)
	}
	x.SourceName = name
	if err := cmp.Or(x.Principal.Authorize(access.Read, nil), x.checkObjectName(name)); err != nil {
		return nil, err
	}
	if !confirmsSpaces(x.Name, name, literalName) {
		if err := h.refuseAmbiguousName(x, name, literalName); err != nil {
			return nil, err
		}
	}
	reader, err := h.openObject(x, name)
	if err != nil {
		return nil, err
	}
	conditions := &http.Request{Method: http.MethodGet, Header: http.Header{}}
	for option, header := range sourceConditions {
		if value, isStated := x.options[option]; isStated {
			conditions.Header.Set(header, quoteEntityTag(value))
		}
	}
	isNotModified, err := frontend.CheckPreconditions(conditions, new(newValidators(reader.Object)))
	if isNotModified {
		return nil, protocol.Errorf(frontend.PreconditionFailed, "the source %q is not modified", name)
	}
	return reader, err
}

// relayContent passes sizeBytes from produce to consume, which each may buffer windowBytes. It ends
// when the caller's token does.
func (x *exchange) relayContent(sizeBytes int64, produce func(destination io.Writer, windowBytes int) error, consume func(source io.Reader, windowBytes int) error) error {
	windowBytes, err := x.Memory.AcquireWindow(2 * min(sizeBytes, math.MaxInt32))
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	var producer sync.WaitGroup
	producer.Go(func() {
		err := produce(tokenCheckingWriter{x, writer}, windowBytes/2)
		writer.CloseWithError(frontend.ClassifyReadError(err))
	})
	defer producer.Wait()
	defer reader.Close()
	return consume(reader, windowBytes/2)
}

// tokenCheckingWriter fails once the caller's token has expired or is revoked.
type tokenCheckingWriter struct {
	exchange    *exchange
	destination io.Writer
}

func (w tokenCheckingWriter) Write(data []byte) (int, error) {
	if err := w.exchange.CheckToken(); err != nil {
		return 0, err
	}
	return w.destination.Write(data)
}

// copyRange passes a range of reader to store, and computes its checksum of algorithm unless that is empty.
func (h *handler) copyRange(x *exchange, reader *client.ObjectReader, part frontend.ByteRange, algorithm string, store func(source *content, windowBytes int) error) error {
	return x.relayContent(part.Length,
		func(destination io.Writer, windowBytes int) error {
			return h.NewObjectSource(x.Context, reader).CopyRange(destination, part, windowBytes)
		},
		func(source io.Reader, windowBytes int) error {
			return store(newContent(source, part.Length, objectChecksum{Algorithm: algorithm}), windowBytes)
		})
}

// copyObject stores the bytes again: a blob belongs to the scope of its own object's name.
func (h *handler) copyObject(x *exchange) error {
	reader, err := h.openSource(x)
	if err != nil {
		return err
	}
	metadata := reader.Metadata()
	if strings.EqualFold(x.options["x-amz-metadata-directive"], "REPLACE") {
		if metadata, err = x.parseMetadata(); err != nil {
			return err
		}
	}
	if reader.Name == formatStoredName(x.Name) {
		return protocol.Errorf(protocol.Written, "a copy onto itself would change the metadata of object %q", x.Name)
	}
	stated, err := x.parseChecksum("")
	if err := cmp.Or(err, x.checkWriteConditions()); err != nil {
		return err
	}
	// A failure after the copy has begun may be too late for a status code.
	existing, err := h.findExisting(x, reader.Size)
	if err != nil {
		return err
	}
	if existing.Name != "" && existing.Checksum != reader.Checksum {
		return x.newOtherBytesError(existing)
	}
	algorithm := cmp.Or(stated.Algorithm, findChecksum(reader).Algorithm)
	return x.sendSlowResult(func() (document any, err error) {
		err = h.copyRange(x, reader, frontend.ByteRange{Length: reader.Size}, algorithm, func(source *content, windowBytes int) error {
			object, err := h.storeContent(x, source, metadata, windowBytes)
			document = copyResult{formatRootName("CopyObjectResult"), formatEntityTag(object), formatTime(object.Time), source.checksum}
			return err
		})
		return document, err
	})
}

func (h *handler) copyPart(x *exchange) error {
	upload, number, err := h.openUploadForPart(x)
	if err != nil {
		return err
	}
	reader, err := h.openSource(x)
	if err != nil {
		return err
	}
	part, err := x.parseSourceRange(reader.Size)
	if err != nil {
		return err
	}
	return x.sendSlowResult(func() (document any, err error) {
		err = h.copyRange(x, reader, part, upload.Algorithm, func(source *content, windowBytes int) error {
			if err := h.storePart(x, upload, number, source, windowBytes); err != nil {
				return err
			}
			document = copyResult{formatRootName("CopyPartResult"), quoteEntityTag(source.formatTag()), formatTime(time.Now()), source.checksum}
			return nil
		})
		return document, err
	})
}

func (x *exchange) parseSourceRange(size int64) (frontend.ByteRange, error) {
	text, isStated := x.options[sourceRangeOption]
	if !isStated {
		return frontend.ByteRange{Length: size}, nil
	}
	specs, err := frontend.ParseRanges(text)
	if err != nil || len(specs) != 1 || !specs[0].IsClosed() || specs[0].Last >= size {
		return frontend.ByteRange{}, protocol.Errorf(protocol.InvalidArgument, "%s is %.100q, expected bytes=FIRST-LAST within the source's %d bytes", sourceRangeOption, text, size)
	}
	return specs[0].Clamp(size), nil
}
