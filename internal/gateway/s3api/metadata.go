package s3api

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// An object's metadata holds the user's pairs under their own keys. The other keys start with a
// colon, which no header name does: ":content-type" and so on, and ":checksum" for ALGORITHM:VALUE.
const (
	userMetadataPrefix = "x-amz-meta-"
	systemKeyPrefix    = ":"
	checksumKey        = ":checksum"
	// partSizeKey is set if all parts of a multipart upload have that size, except for a smaller last one.
	partSizeKey = ":part-size"
	// uploadIDKey holds the UploadId of the multipart upload that created the object. v0.4 does not write it.
	uploadIDKey = ":upload-id"
	// shortUploadIDKey holds the first shortUploadIDBytes of the UploadId if uploadIDKey does not fit. The pair takes the
	// 12 bytes by which parseMetadata overestimates a checksum and a part size. Another encoding needs another key.
	shortUploadIDKey   = ":u"
	shortUploadIDBytes = 8
	// markerRestKey is set for a marker with a shortened name.
	markerRestKey = ":marker-rest"
	// lossDigestKey is set for the metadata of a zarr node that PutObject has stored after a declared loss, and before any chunk.
	lossDigestKey = ":losses"
	// maxChecksumBytes is the length of a composite SHA-512 in base64.
	maxChecksumBytes = 94
)

// storedHeaders are returned as the uploader sent them.
var storedHeaders = []string{"content-type", "content-encoding", "content-disposition", "content-language", "cache-control", "expires"}

// listOverrideParameters returns the query parameters that replace the stored headers in one response.
func listOverrideParameters() (parameters []string) {
	for _, name := range storedHeaders {
		parameters = append(parameters, "response-"+name)
	}
	return parameters
}

// parseMetadata returns what the request states about a new object.
func (x *exchange) parseMetadata() (map[string]string, error) {
	metadata := map[string]string{}
	for name, value := range x.options {
		key, isMetadata := strings.CutPrefix(name, userMetadataPrefix)
		if !isMetadata {
			continue
		}
		if !isValidField(key, value) {
			return nil, protocol.Errorf(protocol.InvalidArgument, "%.100q with the value %.100q is not a valid header in UTF-8", name, value)
		}
		metadata[key] = value
	}
	for _, name := range storedHeaders {
		value := frontend.JoinHeader(x.Request, name)
		if name == "content-encoding" {
			value = removeChunkedCoding(value)
		}
		if !isValidField(name, value) {
			return nil, protocol.Errorf(protocol.InvalidArgument, "%s %.100q is not valid UTF-8", name, value)
		}
		if value != "" && (name != "content-type" || value != frontend.StoredContentType) {
			metadata[systemKeyPrefix+name] = value
		}
	}
	longest := objectChecksum{nativeAlgorithm, strings.Repeat("=", maxChecksumBytes)}
	if err := newAttributes("", metadata, longest, math.MaxInt64).Validate(); err != nil {
		return nil, protocol.Errorf(metadataTooLarge, "with room for a checksum, %s", protocol.AsError(err).Message)
	}
	return metadata, nil
}

func isValidField(name, value string) bool {
	return httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) && utf8.ValidString(value)
}

func removeChunkedCoding(codings string) string {
	isChunked := func(coding string) bool { return strings.EqualFold(strings.TrimSpace(coding), chunkedCoding) }
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(codings, ","), isChunked), ","))
}

// newAttributes does not change metadata. partBytes is the value of partSizeKey, or zero.
func newAttributes(tag string, metadata map[string]string, checksum objectChecksum, partBytes int64) client.Attributes {
	attributes := client.Attributes{Tag: tag, Metadata: map[string]string{}}
	maps.Copy(attributes.Metadata, metadata)
	delete(attributes.Metadata, checksumKey)
	delete(attributes.Metadata, partSizeKey)
	delete(attributes.Metadata, markerRestKey)
	delete(attributes.Metadata, lossDigestKey)
	delete(attributes.Metadata, uploadIDKey)
	delete(attributes.Metadata, shortUploadIDKey)
	if partBytes > 0 {
		attributes.Metadata[partSizeKey] = strconv.FormatInt(partBytes, 10)
	}
	if checksum.Value != "" {
		attributes.Metadata[checksumKey] = checksum.Algorithm + ":" + checksum.Value
	}
	return attributes
}

// findChecksum returns the uploader's checksum, or else the one that every object has.
func findChecksum(reader *client.ObjectReader) objectChecksum {
	if algorithm, value, _ := strings.Cut(reader.Metadata()[checksumKey], ":"); hashConstructors[algorithm] != nil {
		return objectChecksum{algorithm, value}
	}
	return objectChecksum{nativeAlgorithm, base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(reader.Checksum)))}
}

// setMetadataHeaders describes an object. A token that may not read gets none of its metadata.
func (x *exchange) setMetadataHeaders(metadata map[string]string) {
	if x.Principal.Authorize(access.Read, nil) != nil {
		metadata = nil
	}
	// A client that copies an object takes this header for the object's own.
	x.Header.Del("Cache-Control")
	for key, value := range metadata {
		if isValidField(key, value) {
			// Clients take the letter case of the header for that of the key.
			x.Header[userMetadataPrefix+key] = []string{value}
		}
	}
	for _, name := range storedHeaders {
		if value := cmp.Or(x.query.Get("response-"+name), metadata[systemKeyPrefix+name]); value != "" {
			x.Header.Set(name, value)
		}
	}
}

// tagPattern matches the MD5 of the content, or the MD5 of the parts' MD5s and their number.
var tagPattern = regexp.MustCompile(`^[0-9a-f]{32}(-[0-9]{1,5})?$`)

// formatEntityTag returns the ETag of object. One that did not arrive through S3 has no MD5, and gets
// the form of a multipart upload's ETag, which no client compares with the content.
func formatEntityTag(object client.Object) string {
	if tagPattern.MatchString(object.Tag) {
		return `"` + object.Tag + `"`
	}
	return `"` + computeHexSHA256(frontend.FormatContentTag(object))[:2*md5.Size] + `-1"`
}

func newValidators(object client.Object) frontend.Validators {
	return frontend.NewValidators(formatEntityTag(object), object.Time)
}

// setEntityTag spells the header as S3 does. samtools does not find it under net/http's "Etag".
func (x *exchange) setEntityTag(tag string) {
	x.Header.Del("Etag")
	x.Header["ETag"] = []string{tag}
}
