package s3api

// This file decodes the names in a request's path and in x-amz-copy-source.

import (
	"cmp"
	"errors"
	"net/url"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// decodeName percent-decodes text as S3 does, for which "+" is a space. literalName keeps each "+", as RFC 3986 does.
func decodeName(text string) (name, literalName string, err error) {
	name, err = url.QueryUnescape(text)
	literalName, _ = url.PathUnescape(text) // It fails for the same texts.
	return name, literalName, err
}

// findRawPath returns the path as it was sent. EscapedPath can turn "%2B" into "+".
func findRawPath(target *url.URL) string { return cmp.Or(target.RawPath, target.EscapedPath()) }

// refuseAmbiguousName fails if literalName is another object that the caller may access, because
// some clients write a space as "+", and others do not encode a "+".
func (h *handler) refuseAmbiguousName(x *exchange, name, literalName string) error {
	if literalName == name || x.checkObjectName(literalName) != nil {
		return nil
	}
	_, err := h.Client.StatObject(x.Context, formatStoredName(literalName))
	if errors.Is(err, protocol.NotFound) {
		return nil
	}
	return cmp.Or(err, error(protocol.Errorf(protocol.InvalidArgument,
		`an unencoded "+" is a space in S3, so the request names %q, but %q exists; encode a space as %%20 and a "+" as %%2B`, name, literalName)))
}

// confirmsSpaces reports whether a copy's destination ends like sourceName, from the first
// segment in which that differs from literalName. The client then means the spaces.
func confirmsSpaces(destination, sourceName, literalName string) bool {
	segmentStart := 0
	for index := 0; index < len(sourceName) && sourceName[index] == literalName[index]; index++ {
		if sourceName[index] == '/' {
			segmentStart = index + 1
		}
	}
	return strings.HasSuffix(destination, "/"+sourceName[segmentStart:])
}
