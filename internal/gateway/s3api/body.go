package s3api

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	payloadOption       = "x-amz-content-sha256"
	trailerOption       = "x-amz-trailer"
	decodedLengthOption = "x-amz-decoded-content-length"

	unsignedPayload       = "UNSIGNED-PAYLOAD"
	unsignedChunksPayload = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunksPayload   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	chunkedCoding         = "aws-chunked"
)

// content reads bytes that are to be stored, and hashes them. It returns io.EOF only after every
// check has passed, because a wrong write cannot be undone.
type content struct {
	source io.Reader
	// size is frontend.UnknownSize if the request does not state it.
	size, readBytes int64
	hasher          parallelHasher
	md5             hash.Hash
	// checksum has its Value once Read has returned io.EOF.
	checksum objectChecksum
	// checks run in order at the end of source.
	checks []func() error
}

// newContent computes the checksum of stated.Algorithm, if that is set, and compares it with stated.Value.
func newContent(source io.Reader, size int64, stated objectChecksum) *content {
	c := &content{source: source, size: size, checksum: objectChecksum{Algorithm: stated.Algorithm}}
	c.md5 = c.hasher.addHash(md5.New())
	if stated.Algorithm != "" {
		state := c.hasher.addHash(hashConstructors[stated.Algorithm]())
		c.checks = append(c.checks, func() error {
			c.checksum.Value = encodeSum(state)
			return c.checksum.verify(stated.Value)
		})
	}
	return c
}

func (c *content) Read(destination []byte) (int, error) {
	count, err := c.source.Read(destination)
	c.readBytes += int64(count)
	_, _ = c.hasher.Write(destination[:count]) // Never fails.
	isEnd := err == io.EOF                     // An error that wraps io.EOF is a failure.
	if c.size != frontend.UnknownSize && (c.readBytes > c.size || isEnd && c.readBytes < c.size) {
		return count, protocol.Errorf(incompleteBody, "the body does not have the %d bytes that the request states", c.size)
	}
	if !isEnd {
		return count, err
	}
	c.hasher.flush()
	for _, check := range c.checks {
		if err := check(); err != nil {
			return count, err
		}
	}
	return count, io.EOF
}

// boundSize returns an upper bound of the size.
func (c *content) boundSize() int64 {
	if c.size == frontend.UnknownSize {
		return math.MaxInt64
	}
	return c.size
}

// formatTag returns the ETag, without quotes, of content that has been read.
func (c *content) formatTag() string { return hex.EncodeToString(c.md5.Sum(nil)) }

// openContent opens the body of PutObject or UploadPart. algorithm is that of the multipart upload, or empty.
func (x *exchange) openContent(algorithm string) (*content, error) {
	if err := x.CheckWholeBody(); err != nil {
		return nil, err
	}
	stated, err := x.parseChecksum(algorithm)
	if err != nil {
		return nil, err
	}
	return x.openBody(stated)
}

// openBody returns the decoded request body.
func (x *exchange) openBody(stated objectChecksum) (*content, error) {
	if err := x.refuseHTTPTrailer(); err != nil {
		return nil, err
	}
	var source io.Reader = x
	// A digest proves that the received bytes are the content, whatever they resemble.
	hasDigest := stated.Value != "" || frontend.HasHeader(x.Request, "Content-Md5") || len(x.options[payloadOption]) == hex.EncodedLen(sha256.Size)
	if !hasDigest {
		source = x.OpenPlainBody()
	}
	c := newContent(source, x.Request.ContentLength, stated)
	// A trailer that was not announced appears only at the end of the body.
	c.checks = append(c.checks, x.refuseHTTPTrailer)
	if err := cmp.Or(x.addMD5Check(c), x.applyDecodedLength(c)); err != nil {
		return nil, err
	}
	var err error
	switch payload := x.options[payloadOption]; payload {
	case unsignedChunksPayload:
		x.addChunkDecoding(c, nil)
	case signedChunksPayload, signedChunksPayload + "-TRAILER":
		x.addChunkDecoding(c, x.signer)
	default:
		err = x.addPayloadCheck(c, payload)
	}
	return c, err
}

func (x *exchange) refuseHTTPTrailer() error {
	if len(x.Request.Trailer) > 0 {
		return protocol.Errorf(notImplemented, "an HTTP trailer is not supported; use the %s coding", chunkedCoding)
	}
	return nil
}

// applyDecodedLength sets the size of c also if the request names no coding, since its body may have one all the same.
func (x *exchange) applyDecodedLength(c *content) error {
	text, isStated := x.options[decodedLengthOption]
	if !isStated {
		return nil
	}
	size, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%s %.100q is not a number of bytes", decodedLengthOption, text)
	}
	c.size = int64(size)
	return nil
}

func (x *exchange) addMD5Check(c *content) error {
	if !frontend.HasHeader(x.Request, "Content-Md5") {
		return nil
	}
	text := frontend.JoinHeader(x.Request, "Content-Md5")
	stated, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(stated) != md5.Size {
		return protocol.Errorf(invalidDigest, "Content-MD5 %.100q is not 16 bytes in base64", text)
	}
	c.checks = append(c.checks, func() error {
		return objectChecksum{"MD5", encodeSum(c.md5)}.verify(base64.StdEncoding.EncodeToString(stated))
	})
	return nil
}

// addPayloadCheck handles a body that is not in chunks.
func (x *exchange) addPayloadCheck(c *content, payload string) error {
	if strings.Contains(strings.ToLower(frontend.JoinHeader(x.Request, "Content-Encoding")), chunkedCoding) || x.options[trailerOption] != "" {
		return protocol.Errorf(invalidRequest, "the request announces %s or a trailer, but %s is %.100q", chunkedCoding, payloadOption, payload)
	}
	if payload == "" || payload == unsignedPayload {
		return nil
	}
	stated, err := hex.DecodeString(payload)
	if err != nil || len(stated) != sha256.Size {
		return protocol.Errorf(notImplemented, "%s %.100q is not supported", payloadOption, payload)
	}
	state := c.hasher.addHash(sha256.New())
	c.checks = append(c.checks, func() error {
		if actual := state.Sum(nil); !bytes.Equal(actual, stated) {
			return protocol.Errorf(contentSHA256Mismatch, "the body has the SHA-256 %x, but %s states %x", actual, payloadOption, stated)
		}
		return nil
	})
	return nil
}

func (x *exchange) addChunkDecoding(c *content, signer *signer) {
	if _, isStated := x.options[decodedLengthOption]; !isStated {
		c.size = frontend.UnknownSize
	}
	chunks := newChunkedReader(x, signer)
	c.source = chunks
	c.checks = append(c.checks, func() error {
		announced := strings.ToLower(x.options[trailerOption])
		if announced == "" && len(chunks.trailer) == 0 {
			return nil
		}
		if len(chunks.trailer) != 1 || announced == "" || chunks.trailer[announced] == "" {
			return protocol.Errorf(invalidRequest, "%s announces %q, but the trailer has %.100q", trailerOption, announced, slices.Sorted(maps.Keys(chunks.trailer)))
		}
		return c.checksum.verify(chunks.trailer[announced])
	})
}
