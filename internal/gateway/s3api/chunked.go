package s3api

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxTrailerLines counts a checksum, its signature and the empty lines that clients put around them.
const maxTrailerLines = 8

// chunkedReader decodes the aws-chunked coding:
//
//	HEX-SIZE[;chunk-signature=HEX] CRLF DATA CRLF ... 0[;chunk-signature=HEX] CRLF [NAME:VALUE CRLF]... CRLF
//
// It returns a chunk's data before it has verified the chunk, but io.EOF only after all of them.
type chunkedReader struct {
	source *bufio.Reader
	// signer is nil if the chunks are not signed, or the cluster has no credentials.
	signer *signer
	// trailer is complete once Read has returned io.EOF.
	trailer map[string]string

	remainingBytes uint64
	signature      string
	digest         hash.Hash
	err            error
}

func newChunkedReader(source io.Reader, signer *signer) *chunkedReader {
	return &chunkedReader{source: bufio.NewReader(source), signer: signer, trailer: map[string]string{}, digest: sha256.New()}
}

func (r *chunkedReader) Read(destination []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(destination[:min(uint64(len(destination)), r.remainingBytes)])
	r.remainingBytes -= uint64(count)
	if r.signer != nil {
		r.digest.Write(destination[:count])
	}
	r.err = refuseEnd(err)
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.finishChunk()
	}
	return count, r.err
}

// refuseEnd converts the end of the request body within a chunk.
func refuseEnd(err error) error {
	if errors.Is(err, io.EOF) {
		return protocol.Errorf(incompleteBody, "the aws-chunked body ends before its last chunk")
	}
	return err
}

// readLine returns io.EOF only if no byte remains.
func (r *chunkedReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) || errors.Is(err, io.EOF) && len(line) > 0 {
		return "", protocol.Errorf(incompleteBody, "a line of the aws-chunked body has no end")
	}
	return strings.TrimRight(string(line), "\r\n"), err
}

func (r *chunkedReader) startChunk() error {
	line, err := r.readLine()
	if err != nil {
		return refuseEnd(err)
	}
	var size string
	size, r.signature, _ = strings.Cut(line, ";chunk-signature=")
	if r.remainingBytes, err = strconv.ParseUint(size, 16, 63); err != nil {
		return protocol.Errorf(incompleteBody, "chunk size %.100q of the aws-chunked body is not a hex number", size)
	}
	if r.remainingBytes > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	return cmp.Or(r.readTrailer(), io.EOF)
}

func (r *chunkedReader) finishChunk() error {
	line, err := r.readLine()
	if err != nil {
		return refuseEnd(err)
	}
	if line != "" {
		return protocol.Errorf(incompleteBody, "a chunk of the aws-chunked body is longer than its size")
	}
	return r.verifyChunk()
}

func (r *chunkedReader) verifyChunk() error {
	if r.signer == nil {
		return nil
	}
	defer r.digest.Reset()
	if !r.signer.matchSignature(r.signature, signatureAlgorithm+"-PAYLOAD", r.signer.previous, computeHexSHA256(""), hex.EncodeToString(r.digest.Sum(nil))) {
		return protocol.Errorf(signatureDoesNotMatch, "the signature of a chunk does not match its data")
	}
	return nil
}

// readTrailer reads the rest of the request body.
func (r *chunkedReader) readTrailer() error {
	var signedText, signature string
	for range maxTrailerLines {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return r.verifyTrailer(signedText, signature)
		}
		if err != nil {
			return err
		}
		name, value, _ := strings.Cut(line, ":")
		name = strings.ToLower(name)
		value = strings.TrimSpace(value)
		if name == "x-amz-trailer-signature" {
			signature = value
		} else if line != "" {
			r.trailer[name] = value
			signedText += name + ":" + value + "\n"
		}
	}
	return protocol.Errorf(incompleteBody, "the aws-chunked body has more than %d lines after its last chunk", maxTrailerLines)
}

func (r *chunkedReader) verifyTrailer(signedText, signature string) error {
	if r.signer == nil || signedText == "" || r.signer.matchSignature(signature, signatureAlgorithm+"-TRAILER", r.signer.previous, computeHexSHA256(signedText)) {
		return nil
	}
	return protocol.Errorf(signatureDoesNotMatch, "the signature of the trailer does not match it")
}
