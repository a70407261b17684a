package manifest

import (
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// blobPrefixSuffix is the last segment of every prefix that holds objects' blobs.
	blobPrefixSuffix = "/.object-blobs"
	// truncationMark keeps the last segment of a shortened name valid.
	truncationMark = "~"
)

// FormatBlobPrefix returns the prefix of the blobs of a new object called name. It lies
// below name, and so in the same token scope. A name that leaves no room for the suffix
// is shortened, so several objects can share a prefix.
func FormatBlobPrefix(name string) string {
	const limit = record.MaxNameBytes - len(blobPrefixSuffix)
	if len(name) > limit {
		name = strings.ToValidUTF8(name[:limit-len(truncationMark)], "") + truncationMark
	}
	return name + blobPrefixSuffix
}

// IsBlobPrefix reports whether prefix is reserved for objects' blobs.
func IsBlobPrefix(prefix string) bool { return strings.HasSuffix(prefix, blobPrefixSuffix) }

// ParseBlobPrefix returns the name of the object whose blobs may have prefix. If that name
// may be shortened, the objects whose names start with namePrefix are candidates too.
func ParseBlobPrefix(prefix string) (name, namePrefix string) {
	name, hasSuffix := strings.CutSuffix(prefix, blobPrefixSuffix)
	if shortened, hasMark := strings.CutSuffix(name, truncationMark); hasSuffix && hasMark {
		return name, shortened
	}
	return name, ""
}

// SelectBlobPrefix returns the prefix of the blobs of the object name that s describes.
func (s Summary) SelectBlobPrefix(name string) string {
	if s.isVersion1() {
		return name
	}
	return FormatBlobPrefix(name)
}
