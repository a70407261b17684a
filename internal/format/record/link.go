package record

// Only part 1 of a writer names its Part.Predecessor, and v0.6 refuses that in any other. So the writer ID, which
// every part has, repeats it in a short form. See journal/skipping-lost-frames.md.
//
//	nonce (4)  unpredictable, so that two copies of a spool get different IDs
//	link (5)   big-endian: that of the predecessor's ID, plus linkStep, plus the sequence of its last part
//
// The sum also leads past writers of which no part is left. Any other ID has a random link.

import "encoding/binary"

const (
	linkBytes = 5
	linkStart = writerMarkerIndex - linkBytes
	linkMask  = 1<<(8*linkBytes) - 1
	linkStep  = 1 << 20
	// With these bounds, one pair of unrelated IDs in 2^20 has a LinkDistance.
	maxLinkWriters = 16
	maxLinkParts   = 1 << 16
)

func readLink(writer Digest) uint64 {
	return binary.BigEndian.Uint64(writer[linkStart:]) >> (64 - 8*linkBytes)
}

// LinkWriter returns the ID for prefix that has the nonce of writer, and follows the last part of predecessor.
func LinkWriter(writer Digest, predecessor RequestID, prefix string) Digest {
	link := binary.BigEndian.AppendUint64(nil, readLink(predecessor.Writer)+linkStep+predecessor.Sequence)
	copy(writer[linkStart:], link[len(link)-linkBytes:])
	return BindWriter(writer, prefix)
}

// LinkDistance counts what lies between a part and a later writer of its spool.
type LinkDistance struct {
	// PartCount includes the later parts of the part's own writer.
	WriterCount, PartCount uint64
}

// MeasureLink reports whether the ID successor shortly follows part.
func MeasureLink(part RequestID, successor Digest) (distance LinkDistance, isLinked bool) {
	offset := (readLink(successor) - readLink(part.Writer) - linkStep - part.Sequence) & linkMask
	distance = LinkDistance{offset / linkStep, offset % linkStep}
	return distance, distance.WriterCount < maxLinkWriters && distance.PartCount < maxLinkParts
}
