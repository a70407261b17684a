package tail

import (
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// Config holds the dependencies of a Tail.
type Config struct {
	// Name is the server's.
	Name    string
	Runtime platform.Runtime
	Epochs  Epochs
	Finder  Finder
	Slots   handover.Slots
	Pacer   *admission.ReadPacer
	// Reads counts the replies with data.
	Reads *stats.Operations
}

// Epochs fences requests. See epoch.Tracker.
type Epochs interface {
	TryAdmit(requested cluster.EpochID) *epoch.View
	Admit(requested cluster.EpochID) (*epoch.View, error)
	CountConfirmations() uint64
	StartConfirmation(view *epoch.View, done func(err error))
}

// Finder finds records and reads their verified payloads. See lookup.Finder.
type Finder interface {
	FindGap() *cluster.Gap
	FindCurrent(view *epoch.View, search lookup.Search) (lookup.Result, error)
	AreFinal(history *cluster.History, entries []record.Entry) bool
	FindBlob(requester diskqueue.Requester, view *epoch.View, name string, blob rangeset.Range) (*record.Entry, error)
	ReadCached(view *epoch.View, name string, offset uint64, destination []byte) (isFilled bool)
	ReadArchived(requester diskqueue.Requester, view *epoch.View, name string, offset uint64, destination []byte) (count int, err error)
	FindArchivedEnd(view *epoch.View, name string, bounds rangeset.Range) uint64
	ReadPayload(requester diskqueue.Requester, entry *record.Entry, payloadOffset uint64, destination []byte) error
	ReadPayloads(requester diskqueue.Requester, reads []storage.PayloadRead) error
}
