package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A key that ends in a slash is a directory marker. No name can end so, and the other interfaces
// have no use for markers, so each is an empty object below markerDirectory. markerSuffix sorts
// before every other segment, as the key sorts before every other key in its directory.
const (
	markerDirectory = client.SystemDirectory + "directories/"
	markerSuffix    = " "
)

// A marker that leaves no room for markerDirectory and markerSuffix is stored under the start of its
// name and a digest of all of it. The rest of its name is in its metadata, under markerRestKey.
const (
	markerDigestLength = 32
	maxKeptMarkerBytes = record.MaxNameBytes - len(markerDirectory) - markerDigestLength
	minKeptMarkerBytes = maxKeptMarkerBytes - utf8.UTFMax + 1
)

// truncateName returns up to maxBytes of name, in whole characters.
func truncateName(name string, maxBytes int) string {
	if len(name) <= maxBytes {
		return name
	}
	return strings.ToValidUTF8(name[:maxBytes], "")
}

// splitLongMarker returns an empty rest unless name is a marker that must be shortened.
func splitLongMarker(name string) (kept, rest string) {
	if !isMarker(name) || len(markerDirectory+name+markerSuffix) <= record.MaxNameBytes {
		return name, ""
	}
	kept = truncateName(name, maxKeptMarkerBytes)
	return kept, name[len(kept):]
}

var errNoSuchKey = protocol.Errorf(protocol.NotFound, "The specified key does not exist.")

func isMarker(name string) bool { return strings.HasSuffix(name, "/") }

// formatStoredName returns the name of the object that holds BUCKET/KEY.
func formatStoredName(name string) string {
	if kept, rest := splitLongMarker(name); rest != "" {
		return markerDirectory + kept + computeHexSHA256(name)[:markerDigestLength]
	}
	if isMarker(name) {
		return markerDirectory + name + markerSuffix
	}
	return name
}

func (h *handler) openObject(x *exchange, name string) (*client.ObjectReader, error) {
	reader, err := h.Client.OpenObject(x.Context, formatStoredName(name))
	if errors.Is(err, protocol.NotFound) {
		return nil, errNoSuchKey
	}
	return reader, err
}

// getObject answers GET and HEAD.
func (h *handler) getObject(x *exchange) error {
	reader, err := h.openObject(x, x.Name)
	if errors.Is(err, protocol.NotFound) {
		return cmp.Or(h.checkAbsentChunk(x), err)
	}
	if err != nil {
		return err
	}
	current := newValidators(reader.Object)
	x.SetValidators(current)
	x.setEntityTag(current.EntityTag)
	isNotModified, err := frontend.CheckPreconditions(x.quoteEntityTags(), &current)
	if err != nil {
		return err
	}
	if isNotModified {
		x.Status = http.StatusNotModified
		return nil
	}
	specs, err := frontend.SelectRanges(x.Request, current)
	if err == nil && x.query.Has("partNumber") {
		specs, err = x.selectPart(reader)
	}
	if err != nil {
		return err
	}
	parts, err := x.ClampRanges(specs, reader.Size)
	if err != nil {
		return err
	}
	x.setMetadataHeaders(reader.Metadata())
	// A client compares the checksum with the body, so a range has none.
	if x.options["x-amz-checksum-mode"] != "" && len(parts) == 0 {
		x.setObjectChecksum(findChecksum(reader))
	}
	return x.SendContent(reader.Size, parts, h.NewObjectSource(x.Context, reader))
}

// selectPart returns the range of the request's partNumber. An object that was not uploaded in parts has one.
func (x *exchange) selectPart(reader *client.ObjectReader) ([]frontend.RangeSpec, error) {
	number, err := x.parseInteger("partNumber", 0, 1, maxPartNumber)
	if err != nil {
		return nil, err
	}
	if frontend.HasHeader(x.Request, "Range") {
		return nil, protocol.Errorf(invalidRequest, "the request has both Range and partNumber")
	}
	partCount := 1
	partBytes := reader.Size
	if _, count, isMultipart := strings.Cut(reader.Tag, "-"); isMultipart && tagPattern.MatchString(reader.Tag) {
		partCount, _ = strconv.Atoi(count) // tagPattern has checked it.
		if partBytes, err = strconv.ParseInt(reader.Metadata()[partSizeKey], 10, 64); err != nil || partBytes <= 0 {
			return nil, protocol.Errorf(notImplemented, "partNumber is not supported for an object whose parts differ in size; use Range")
		}
		x.Header.Set("X-Amz-Mp-Parts-Count", count)
	}
	if number > partCount {
		return nil, protocol.Errorf(invalidPartNumber, "partNumber is %d, but the object has %d parts", number, partCount)
	}
	return frontend.ParseRanges(fmt.Sprintf("bytes=%d-%d", int64(number-1)*partBytes, max(int64(number)*partBytes-1, 0)))
}

func (x *exchange) setObjectChecksum(checksum objectChecksum) {
	if checksum.Value != "" {
		checksum.setHeader(x.Header)
		x.Header.Set(checksumTypeOption, checksum.formatType())
	}
}

// quoteEntityTags returns the request with quotes around an ETag that lacks them, which S3 accepts.
func (x *exchange) quoteEntityTags() *http.Request {
	for _, name := range []string{"If-Match", "If-None-Match"} {
		for index, value := range x.Request.Header[name] {
			x.Request.Header[name][index] = quoteEntityTag(value)
		}
	}
	return x.Request
}

func quoteEntityTag(value string) string {
	if tagPattern.MatchString(value) {
		return `"` + value + `"`
	}
	return value
}

func (h *handler) getTagging(x *exchange) error {
	if _, err := h.openObject(x, x.Name); err != nil {
		return err
	}
	return sendXML(x.Exchange, struct {
		XMLName xml.Name
		TagSet  struct{}
	}{XMLName: formatRootName("Tagging")})
}

func (h *handler) putObject(x *exchange) error {
	metadata, err := x.parseMetadata()
	if err != nil {
		return err
	}
	if err := x.checkWriteConditions(); err != nil {
		return err
	}
	source, err := x.openContent("")
	if err != nil {
		return err
	}
	if source.size == 0 && !isMarker(x.Name) && x.isS3FSFuse() {
		return protocol.Errorf(notImplemented, "s3fs-fuse uploads an empty object before a redirection's first write, which would lock key %q; store an empty file with another client", x.key)
	}
	windowBytes, err := x.Memory.AcquireWindow(source.boundSize())
	if err != nil {
		return err
	}
	object, err := h.storeContent(x, source, metadata, windowBytes)
	if err != nil {
		return err
	}
	x.EndTokenChecks()
	x.setEntityTag(formatEntityTag(object))
	x.setObjectChecksum(source.checksum)
	return nil
}

// isS3FSFuse recognizes a client that uploads a file whenever any of its descriptors is closed. A shell
// closes one before the first write, and ignores the error. The User-Agent of Python's s3fs is botocore's.
func (x *exchange) isS3FSFuse() bool { return strings.HasPrefix(x.Request.UserAgent(), "s3fs/") }

// storeContent creates the object x.Name, or finds that it has the same bytes.
func (h *handler) storeContent(x *exchange, source *content, metadata map[string]string, windowBytes int) (client.Object, error) {
	if isMarker(x.Name) && source.size != 0 {
		return client.Object{}, protocol.Errorf(protocol.InvalidArgument, "key %q ends in a slash, so it is a directory marker and must be empty", x.key)
	}
	var lossDigest string
	// A copy may be of an array that has lost chunks.
	if x.options[copySourceOption] == "" {
		var err error
		if lossDigest, err = h.findPrecedingLosses(x.Context, x.Name); err != nil {
			return client.Object{}, err
		}
	}
	options := []client.PutOption{
		client.BufferBytes(windowBytes),
		client.WithAttributes(func() client.Attributes {
			attributes := newAttributes(source.formatTag(), metadata, source.checksum, 0)
			if _, rest := splitLongMarker(x.Name); rest != "" {
				attributes.Metadata[markerRestKey] = rest
			}
			if lossDigest != "" {
				attributes.Metadata[lossDigestKey] = lossDigest
			}
			return attributes
		}),
	}
	options = x.AppendPutConditions(options)
	object, err := h.SelectClient(source.boundSize()).PutObject(x.DelegateContext(), formatStoredName(x.Name), source, options...)
	return object, x.ClassifyConflict(err)
}

// checkWriteConditions saves the upload of a request whose conditions fail.
func (x *exchange) checkWriteConditions() error {
	x.quoteEntityTags()
	exists := false
	err := x.CheckPutPreconditions(formatStoredName(x.Name), func(object client.Object) frontend.Validators {
		exists = true
		return newValidators(object)
	})
	if errors.Is(err, frontend.PreconditionFailed) && !exists {
		return errNoSuchKey
	}
	return err
}

// findExisting returns the object x.Name, or the zero value if there is none. It fails unless that has sizeBytes.
func (h *handler) findExisting(x *exchange, sizeBytes int64) (client.Object, error) {
	existing, err := h.Client.StatObject(x.Context, formatStoredName(x.Name))
	switch {
	case errors.Is(err, protocol.NotFound):
		return client.Object{}, nil
	case err == nil && existing.Size != sizeBytes:
		return client.Object{}, x.newOtherBytesError(existing)
	}
	return existing, err
}

// newOtherBytesError also covers an object that was created after checkWriteConditions.
func (x *exchange) newOtherBytesError(existing client.Object) error {
	return x.ClassifyConflict(protocol.Errorf(protocol.Written, "object %q exists with other bytes (size=%d checksum=%v)", existing.Name, existing.Size, existing.Checksum))
}
