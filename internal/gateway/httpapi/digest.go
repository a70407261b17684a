package httpapi

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	checksumHeader    = "X-Checksum"
	checksumAlgorithm = "crc64nvme"
)

// hasher is the part of hash.Hash that verification needs.
type hasher interface {
	io.Writer
	Sum(prefix []byte) []byte
}

// hasherConstructors is indexed by algorithm name. "sha" is the registered name of SHA-1.
var hasherConstructors = map[string]func() hasher{
	checksumAlgorithm: func() hasher { return &checksumHasher{} },
	"md5":             func() hasher { return md5.New() },
	"sha":             func() hasher { return sha1.New() },
	"sha-256":         func() hasher { return sha256.New() },
	"sha-512":         func() hasher { return sha512.New() },
}

type checksumHasher struct{ sum checksum.Sum }

func (h *checksumHasher) Write(data []byte) (int, error) {
	h.sum = h.sum.Extend(data)
	return len(data), nil
}

func (h *checksumHasher) Sum(prefix []byte) []byte {
	return binary.BigEndian.AppendUint64(prefix, uint64(h.sum))
}

// digest is a value that the caller states for the body.
type digest struct {
	field, algorithm string
	value            []byte
}

// digestField is a header or trailer field that states digests.
type digestField struct {
	// parse returns the digests of supported algorithms, or nothing if text is malformed.
	parse  func(text string) []digest
	syntax string
	// trailerAlgorithms are computed if the field is announced as a trailer, whose
	// algorithm is unknown until the body has ended.
	trailerAlgorithms []string
}

var digestListField = digestField{parseDigestList, `a list such as "sha-256=:BASE64:" with sha-256, sha-512, sha or md5`, []string{"sha-256", "sha-512"}}

// digestFields is indexed by canonical field name. Content-Digest and Repr-Digest
// (RFC 9530) cover the same bytes, because content codings and ranges are refused.
var digestFields = map[string]digestField{
	checksumHeader:   {parseChecksum, `"crc64nvme:" and 16 hex digits`, []string{checksumAlgorithm}},
	"Content-Md5":    {func(text string) []digest { return parseDigestList("md5=" + text) }, "16 bytes in base64", []string{"md5"}},
	"Content-Digest": digestListField,
	"Repr-Digest":    digestListField,
	"Digest":         digestListField,
}

func parseChecksum(text string) []digest {
	var sum checksum.Sum
	if sum.UnmarshalText([]byte(text)) != nil {
		return nil
	}
	return []digest{{algorithm: checksumAlgorithm, value: (&checksumHasher{sum}).Sum(nil)}}
}

// parseDigestList accepts the members of RFC 9530, "sha-256=:BASE64:", and those of
// RFC 3230, which have no colons.
func parseDigestList(text string) (digests []digest) {
	for member := range strings.SplitSeq(text, ",") {
		member, _, _ = strings.Cut(member, ";")
		algorithm, encoded, _ := strings.Cut(member, "=")
		algorithm = strings.ToLower(strings.TrimSpace(algorithm))
		if hasherConstructors[algorithm] == nil {
			continue
		}
		value, err := base64.RawStdEncoding.DecodeString(strings.Trim(encoded, " :="))
		if err != nil {
			return nil
		}
		digests = append(digests, digest{algorithm: algorithm, value: value})
	}
	return digests
}

// parseDigests returns the digests in a header or a trailer. Each line of a digest
// field must have one that can be verified, since its sender relies on the check.
func parseDigests(fields http.Header) (digests []digest, err error) {
	for name, field := range digestFields {
		for _, text := range fields[name] {
			parsed := field.parse(text)
			if len(parsed) == 0 {
				return nil, protocol.Errorf(protocol.InvalidArgument, "%s %.100q is not %s", name, text, field.syntax)
			}
			for _, stated := range parsed {
				stated.field = name
				digests = append(digests, stated)
			}
		}
	}
	return digests, nil
}

// digestVerifier compares a request body with every digest in its header and its trailer.
type digestVerifier struct {
	headerDigests []digest
	// hashers is indexed by algorithm name.
	hashers map[string]hasher
}

func newDigestVerifier(request *http.Request) (*digestVerifier, error) {
	digests, err := parseDigests(request.Header)
	if err != nil {
		return nil, err
	}
	// net/http leaves Trailer in the header only if the body is not chunked.
	if names := frontend.JoinHeader(request, "Trailer"); names != "" {
		return nil, protocol.Errorf(protocol.InvalidArgument, "Trailer announces %.100q, but only a chunked body has a trailer", names)
	}
	var algorithms []string
	for _, stated := range digests {
		algorithms = append(algorithms, stated.algorithm)
	}
	for name := range request.Trailer {
		algorithms = append(algorithms, digestFields[name].trailerAlgorithms...)
	}
	if request.ContentLength < 0 {
		// The checksum is cheap enough to compute for a trailer that was not announced.
		algorithms = append(algorithms, checksumAlgorithm)
	}
	v := &digestVerifier{headerDigests: digests, hashers: map[string]hasher{}}
	for _, algorithm := range algorithms {
		v.hashers[algorithm] = hasherConstructors[algorithm]()
	}
	return v, nil
}

// hashData adds the next bytes of the body.
func (v *digestVerifier) hashData(data []byte) {
	for _, h := range v.hashers {
		_, _ = h.Write(data) // Never fails.
	}
}

// verifyBody is called once the body has ended. In trailer, a field that was
// announced but not sent has no values.
func (v *digestVerifier) verifyBody(trailer http.Header) error {
	for _, name := range slices.Sorted(maps.Keys(trailer)) {
		if _, isDigest := digestFields[name]; !isDigest {
			return protocol.Errorf(protocol.InvalidArgument, "trailer field %.100q is not supported; a trailer may only have digests such as %s", name, checksumHeader)
		}
		if len(trailer[name]) == 0 {
			return protocol.Errorf(protocol.InvalidArgument, "Trailer announces %s, but the trailer lacks it", name)
		}
	}
	trailerDigests, err := parseDigests(trailer)
	if err != nil {
		return err
	}
	for _, stated := range slices.Concat(v.headerDigests, trailerDigests) {
		h := v.hashers[stated.algorithm]
		if h == nil {
			return protocol.Errorf(protocol.InvalidArgument, "%s with %s cannot be verified in the trailer: announce the field in Trailer and use one of %q, or send it in the header",
				stated.field, stated.algorithm, digestFields[stated.field].trailerAlgorithms)
		}
		if actual := h.Sum(nil); !bytes.Equal(actual, stated.value) {
			return protocol.Errorf(protocol.ChecksumMismatch, "the body has %s %x, but %s states %.64x", stated.algorithm, actual, stated.field, stated.value)
		}
	}
	return nil
}
