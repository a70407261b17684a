package tail

import (
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// ReadIndex answers an authorized request for an index blob. It does not block. It
// refuses every other blob, since the caller may lack the permission to read data.
func (t *Tail) ReadIndex(request *transport.Request, index *protocol.IndexRequest) {
	arrival := t.Runtime.Now()
	t.serveConfirmed(request, index.Epoch, func(view *epoch.View) error {
		requester := diskqueue.NewReader(request.Caller(), index.Range.Length())
		blob, err := t.Finder.FindBlob(requester, view, index.File, index.Range)
		if err != nil {
			return err
		}
		refusal := protocol.Errorf(protocol.NotFound, "range %v of file %q is not an index blob with checksum %v", index.Range, index.File, index.Checksum)
		// A checksum of a keyed blob is no secret: a conflicting append reports it.
		if blob.Checksum != index.Checksum || blob.Key != (record.Digest{}) {
			return refusal
		}
		return t.replyWithData(request, blob.Length, arrival, func(data []byte) error {
			if err := t.Finder.ReadPayload(requester, blob, 0, data); err != nil {
				return err
			}
			if _, err := manifest.DecodeNode(data); err != nil {
				return refusal
			}
			return nil
		})
	})
}
