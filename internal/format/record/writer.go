package record

import (
	"crypto/sha256"
)

// Listings reveal writer IDs, and an index forgets the requests of an ID that any record acknowledges.
// So an ID is bound to its prefix: 9 unpredictable bytes, writerMarker, and a tag of 6 bytes, which start
// the SHA-256 of the first 10 bytes and the prefix. Clients of earlier releases use 16 random bytes.
const (
	writerMarker      = 0xb7
	writerMarkerIndex = 9
	writerTagStart    = writerMarkerIndex + 1
)

// WriterPrefix returns the prefix to which the writer ID of r is bound. It is empty for objects and
// redirects, since their retries are found by name and by key.
func (r *Record) WriterPrefix() (prefix string) {
	switch r.Kind {
	case KindAppend, KindReserve:
		prefix = r.Name
	case KindWrite:
		prefix, _ = SplitFileName(r.Name)
	}
	return prefix
}

// BindWriter returns the writer ID for prefix that starts with the first 9 bytes of writer.
func BindWriter(writer Digest, prefix string) Digest {
	writer[writerMarkerIndex] = writerMarker
	var storage [128]byte
	tag := sha256.Sum256(append(append(storage[:0], writer[:writerTagStart]...), prefix...))
	copy(writer[writerTagStart:], tag[:])
	return writer
}

// HasForeignWriter reports whether the writer ID of r is bound to another prefix. That is also
// true for 1 in 256 random IDs.
func (r *Record) HasForeignWriter() bool {
	writer := r.Request.Writer
	return writer[writerMarkerIndex] == writerMarker && writer != BindWriter(writer, r.WriterPrefix())
}
