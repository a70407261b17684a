package lookup

import (
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// ReadArchived fills a prefix of destination with verified, visible bytes of the file name from the
// local packs, and returns its length. It proves nothing about the rest. view must have a replica.
func (f *Finder) ReadArchived(requester diskqueue.Requester, view *epoch.View, name string, offset uint64, destination []byte) (count int) {
	watermark := view.Replica.Watermark()
	return f.Store.ReadArchived(requester, name, offset, destination, func(log cluster.EpochID) uint64 { return view.History.VisibleLength(log, watermark) })
}
