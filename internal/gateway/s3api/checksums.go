package s3api

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/xml"
	"hash"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	checksumOptionPrefix = "x-amz-checksum-"
	algorithmOption      = "x-amz-checksum-algorithm"
	sdkAlgorithmOption   = "x-amz-sdk-checksum-algorithm"
	checksumTypeOption   = "x-amz-checksum-type"

	// nativeAlgorithm is that of client.Checksum, which every object has.
	nativeAlgorithm = "crc64nvme"

	// A checksum covers the content, or else the checksums of the parts.
	fullObjectType = "FULL_OBJECT"
	compositeType  = "COMPOSITE"
)

var hashConstructors = map[string]func() hash.Hash{
	"crc32":         func() hash.Hash { return crc32.NewIEEE() },
	"crc32c":        func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	nativeAlgorithm: func() hash.Hash { return crc64nvme.New() },
	"md5":           md5.New,
	"sha1":          sha1.New,
	"sha256":        sha256.New,
	"sha512":        sha512.New,
	"xxhash64":      func() hash.Hash { return xxhash.New() },
	"xxhash3":       func() hash.Hash { return xxh3.New() },
	"xxhash128":     func() hash.Hash { return xxh3.New128() },
}

func listChecksumOptions() (options []string) {
	for algorithm := range hashConstructors {
		options = append(options, checksumOptionPrefix+algorithm)
	}
	return options
}

// objectChecksum is one of S3's additional checksums. The zero value is none.
type objectChecksum struct {
	// Algorithm is a key of hashConstructors.
	Algorithm string `json:"algorithm,omitempty"`
	// Value is in base64, and has "-PARTS" appended if it is composite. It is empty while it is unknown.
	Value string `json:"value,omitempty"`
}

func encodeSum(state hash.Hash) string { return base64.StdEncoding.EncodeToString(state.Sum(nil)) }

func (c objectChecksum) formatType() string {
	switch {
	case c.Value == "":
		return ""
	case strings.Contains(c.Value, "-"):
		return compositeType
	}
	return fullObjectType
}

// verify checks the value that a caller has stated, if any.
func (c objectChecksum) verify(stated string) error {
	withoutCount, _, _ := strings.Cut(c.Value, "-")
	if stated != "" && stated != c.Value && stated != withoutCount {
		return protocol.Errorf(protocol.ChecksumMismatch, "the content has the %s %s, but the request states %.100q", c.Algorithm, c.Value, stated)
	}
	return nil
}

func (c objectChecksum) setHeader(header http.Header) {
	if c.Value != "" {
		header.Set(checksumOptionPrefix+c.Algorithm, c.Value)
	}
}

func (c objectChecksum) formatElementName() string { return "Checksum" + strings.ToUpper(c.Algorithm) }

// MarshalXML writes an element such as ChecksumCRC32, or nothing.
func (c objectChecksum) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	if c.Value == "" {
		return nil
	}
	return encoder.EncodeElement(c.Value, xml.StartElement{Name: xml.Name{Local: c.formatElementName()}})
}

// dropPlaceholderChecksum removes from x.options, which holds only those of the query so far, the checksum that
// the AWS SDK for JavaScript computes for the absent body of a presigned upload. That covers no byte of the
// content. The SDK adds sdkAlgorithmOption only to a checksum that it has computed, not to one of its caller.
func (x *exchange) dropPlaceholderChecksum() {
	algorithm := strings.ToLower(x.options[sdkAlgorithmOption])
	if newHash := hashConstructors[algorithm]; newHash != nil && x.options[checksumOptionPrefix+algorithm] == encodeSum(newHash()) {
		delete(x.options, checksumOptionPrefix+algorithm)
		delete(x.options, sdkAlgorithmOption)
	}
}

// parseChecksum returns the one algorithm that the request names, with the value if a header states it.
// fallback is the algorithm of the multipart upload, or empty.
func (x *exchange) parseChecksum(fallback string) (objectChecksum, error) {
	var stated objectChecksum
	algorithms := []string{fallback, x.options[algorithmOption], x.options[sdkAlgorithmOption], strings.TrimPrefix(strings.ToLower(x.options[trailerOption]), checksumOptionPrefix)}
	for algorithm := range hashConstructors {
		value, isStated := x.options[checksumOptionPrefix+algorithm]
		if isStated && value == "" {
			return stated, protocol.Errorf(invalidRequest, "%s%s is empty", checksumOptionPrefix, algorithm)
		}
		if isStated {
			algorithms = append(algorithms, algorithm)
			stated.Value = value
		}
	}
	for _, algorithm := range algorithms {
		algorithm = strings.ToLower(algorithm)
		switch {
		case algorithm == "":
		case hashConstructors[algorithm] == nil:
			return stated, protocol.Errorf(notImplemented, "the checksum algorithm or trailer %.100q is not supported", algorithm)
		case stated.Algorithm != "" && stated.Algorithm != algorithm:
			return stated, protocol.Errorf(invalidRequest, "the upload names the checksum algorithms %s and %s, expected one", stated.Algorithm, algorithm)
		default:
			stated.Algorithm = algorithm
		}
	}
	return stated, nil
}
