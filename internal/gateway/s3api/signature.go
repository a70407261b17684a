package s3api

// This file verifies AWS Signature Version 4, in a header or in a presigned URL.

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	timestampLayout    = "20060102T150405Z"
	maxClockSkew       = 15 * time.Minute
	maxURLLifetime     = 7 * 24 * time.Hour
)

// signer holds the key of one request.
type signer struct {
	// scope is DATE/REGION/s3/aws4_request. Any region is accepted.
	timestamp, scope string
	key              []byte
	// previous is the last signature that was verified, which the next chunk's covers.
	previous string
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func computeHexSHA256(text string) string {
	digest := sha256.Sum256([]byte(text))
	return hex.EncodeToString(digest[:])
}

func (s *signer) deriveKey(secret string) {
	s.key = []byte("AWS4" + secret)
	for element := range strings.SplitSeq(s.scope, "/") {
		s.key = computeHMAC(s.key, element)
	}
}

// matchSignature reports whether signature covers lines, and then makes it the previous one.
func (s *signer) matchSignature(signature, algorithm string, lines ...string) bool {
	text := algorithm + "\n" + s.timestamp + "\n" + s.scope + "\n" + strings.Join(lines, "\n")
	if !hmac.Equal([]byte(hex.EncodeToString(computeHMAC(s.key, text))), []byte(signature)) {
		return false
	}
	s.previous = signature
	return true
}

// statedSignature is what a request states about its signature.
type statedSignature struct {
	credential, signedHeaders, value string
	isPresigned                      bool
}

func (x *exchange) parseSignature() (statedSignature, error) {
	header := x.Request.Header.Get("Authorization")
	algorithm, fields, _ := strings.Cut(header, " ")
	stated := statedSignature{isPresigned: header == ""}
	if stated.isPresigned {
		algorithm = x.query.Get("X-Amz-Algorithm")
		stated.credential = x.query.Get("X-Amz-Credential")
		stated.signedHeaders = x.query.Get("X-Amz-SignedHeaders")
		stated.value = x.query.Get("X-Amz-Signature")
	}
	for field := range strings.SplitSeq(fields, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		switch name {
		case "Credential":
			stated.credential = value
		case "SignedHeaders":
			stated.signedHeaders = value
		case "Signature":
			stated.value = value
		}
	}
	switch {
	case algorithm == "" && !x.query.Has("AWSAccessKeyId"):
		return stated, protocol.Errorf(protocol.Unauthenticated, "the request is not signed")
	case algorithm != signatureAlgorithm:
		return stated, protocol.Errorf(invalidRequest, "The authorization mechanism you have provided is not supported. Please use AWS4-HMAC-SHA256.")
	}
	return stated, nil
}

// verifySignature returns the principal that signed the request, also if its time or a header is refused, and sets x.signer.
func (x *exchange) verifySignature(verifyAccessKey func(string, func(string) bool) (access.Principal, error)) (access.Principal, error) {
	stated, err := x.parseSignature()
	if err != nil {
		return access.Principal{}, err
	}
	accessKeyID, scope, _ := strings.Cut(stated.credential, "/")
	s := &signer{timestamp: x.options["x-amz-date"], scope: scope}
	if date, err := http.ParseTime(x.Request.Header.Get("Date")); s.timestamp == "" && err == nil {
		s.timestamp = date.UTC().Format(timestampLayout)
	}
	if err := s.checkScope(); err != nil {
		return access.Principal{}, err
	}
	// Most clients sign the path as S3 encodes it, and the others as they send it.
	paths := slices.Compact([]string{frontend.EscapePath(x.path), findRawPath(x.Request.URL)})
	rest := x.formatCanonicalRest(stated)
	isChecked := false
	isMatch := false
	principal, err := verifyAccessKey(accessKeyID, func(secret string) bool {
		s.deriveKey(secret)
		isChecked = true
		isMatch = slices.ContainsFunc(paths, func(path string) bool {
			return s.matchSignature(stated.value, signatureAlgorithm, computeHexSHA256(x.Request.Method+"\n"+path+"\n"+rest))
		})
		return isMatch
	})
	if isChecked && !isMatch {
		err = protocol.Errorf(signatureDoesNotMatch, "the signature does not match the request; check the secret access key, and that no proxy changes the host or the path")
	}
	x.signer = s
	return principal, cmp.Or(x.checkSigningTime(s, stated.isPresigned), x.checkSignedHeaders(stated), err)
}

func (s *signer) checkScope() error {
	if _, err := time.Parse(timestampLayout, s.timestamp); err != nil {
		return protocol.Errorf(authorizationMalformed, "X-Amz-Date is %.100q, expected a time such as %s", s.timestamp, timestampLayout)
	}
	date, _, _ := strings.Cut(s.timestamp, "T")
	if !strings.HasPrefix(s.scope, date+"/") || !strings.HasSuffix(s.scope, "/s3/aws4_request") || strings.Count(s.scope, "/") != 3 {
		return protocol.Errorf(authorizationMalformed, "the credential's scope is %.100q, expected %s/REGION/s3/aws4_request", s.scope, date)
	}
	return nil
}

func (x *exchange) checkSigningTime(s *signer, isPresigned bool) error {
	signingTime, _ := time.Parse(timestampLayout, s.timestamp) // checkScope has validated it.
	age := time.Since(signingTime)
	if age < -maxClockSkew || age > maxClockSkew && !isPresigned {
		return protocol.Errorf(requestTimeTooSkewed, "the request was signed at %s, but the server's time is %s", s.timestamp, time.Now().UTC().Format(timestampLayout))
	}
	if isPresigned && !x.query.Has("X-Amz-Expires") {
		return protocol.Errorf(authorizationMalformed, "a presigned URL needs X-Amz-Expires")
	}
	return x.checkURLExpiry()
}

// checkURLExpiry refuses a presigned URL that has expired, also one of Signature Version 2.
func (x *exchange) checkURLExpiry() error {
	var expiry time.Time
	switch {
	case x.query.Has("X-Amz-Expires"):
		seconds, err := x.parseInteger("X-Amz-Expires", 0, 0, int(maxURLLifetime.Seconds()))
		if err != nil {
			return err
		}
		signingTime, _ := time.Parse(timestampLayout, x.options["x-amz-date"]) // The zero time has expired.
		expiry = signingTime.Add(time.Duration(seconds) * time.Second)
	case x.query.Has("Expires"):
		seconds, _ := strconv.ParseInt(x.query.Get("Expires"), 10, 64) // Zero has expired.
		expiry = time.Unix(seconds, 0)
	default:
		return nil
	}
	if time.Now().After(expiry) {
		return protocol.Errorf(protocol.Unauthenticated, "Request has expired")
	}
	return nil
}

// checkSignedHeaders keeps the holder of a presigned URL from adding an option, such as a copy's source.
func (x *exchange) checkSignedHeaders(stated statedSignature) error {
	signed := strings.Split(stated.signedHeaders, ";")
	if !slices.Contains(signed, "host") {
		return protocol.Errorf(authorizationMalformed, "the signed headers %.200q lack host", stated.signedHeaders)
	}
	if !stated.isPresigned && x.options[payloadOption] == "" {
		return protocol.Errorf(invalidRequest, "the header %s is missing", payloadOption)
	}
	for name := range x.Request.Header {
		// The canonical request ends with the payload's hash, whether or not that header is listed.
		if name = strings.ToLower(name); isOption(name) && name != payloadOption && !slices.Contains(signed, name) {
			return protocol.Errorf(protocol.Unauthenticated, "the header %.100q is not signed", name)
		}
	}
	return nil
}

// formatCanonicalRest returns the canonical request after its method and its path.
func (x *exchange) formatCanonicalRest(stated statedSignature) string {
	query := x.query
	if stated.isPresigned {
		query = maps.Clone(query)
		query.Del("X-Amz-Signature")
	}
	lines := []string{strings.ReplaceAll(query.Encode(), "+", "%20")}
	for name := range strings.SplitSeq(stated.signedHeaders, ";") {
		lines = append(lines, name+":"+x.formatCanonicalHeader(name))
	}
	return strings.Join(append(lines, "", stated.signedHeaders, cmp.Or(x.options[payloadOption], unsignedPayload)), "\n")
}

func (x *exchange) formatCanonicalHeader(name string) string {
	// net/http removes these two from the header.
	switch name {
	case "host":
		return x.Request.Host
	case "transfer-encoding":
		return strings.Join(x.Request.TransferEncoding, ",")
	}
	words := strings.FieldsFunc(frontend.JoinHeader(x.Request, name), func(character rune) bool { return character == ' ' || character == '\t' })
	return strings.Join(words, " ")
}
