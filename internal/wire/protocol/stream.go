package protocol

import "github.com/rivenmoor/chainstore/internal/format/record"

// CheckStreamParts refuses a page that the sender of r would return as blobs, although it has a part of a stream.
func (r *ListRequest) CheckStreamParts(page []record.Entry) error {
	if r.AcceptsStreamParts || r.Query.Kind != QueryChunks {
		return nil
	}
	for index := range page {
		if page[index].IsStreamPart() {
			return Errorf(InvalidArgument, "file %q has the frames of a stream writer, which this client cannot read: upgrade it", r.Query.Name)
		}
	}
	return nil
}
