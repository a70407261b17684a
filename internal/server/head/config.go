package head

import (
	"log/slog"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Config holds the dependencies of a Head.
type Config struct {
	// Name is the server's.
	Name    string
	Runtime platform.Runtime
	Logger  *slog.Logger
	Epochs  Epochs
	Finder  Finder
	Slots   handover.Slots
	Quotas  Quotas
	// Appends counts the receipts.
	Appends *stats.Operations
	// SpaceLevel returns the level of the member with the least space.
	SpaceLevel func() protocol.SpaceLevel
	// HasForwardSpace reports whether every member stores a forward, even at protocol.SpaceExhausted.
	HasForwardSpace func() bool
	// HasUnwritableMember reports whether a member has no log disk that takes writes.
	HasUnwritableMember func() bool
	// IsHandoverImminent reports whether the slots are likely to get another owner within seconds.
	IsHandoverImminent func() bool
	// FillMembers returns once every member of view holds what request names. Otherwise it joins one error per failed member.
	FillMembers func(view *epoch.View, request protocol.FillRequest) error
	// PatchMembers returns once every member of view holds payload at location.
	PatchMembers func(view *epoch.View, location record.Location, payload []byte) error
}

// Quotas limits new writes. See quota.Enforcer.
type Quotas interface {
	Admit(name string, isObject bool, sizeBytes uint64) *protocol.Error
}

// Epochs fences requests. See epoch.Tracker.
type Epochs interface {
	View() *epoch.View
	TryAdmit(requested cluster.EpochID) *epoch.View
	Admit(requested cluster.EpochID) (*epoch.View, error)
	Confirm(view *epoch.View) error
}

// Finder finds earlier records and compares their payloads. See lookup.Finder.
type Finder interface {
	FindGap() *cluster.Gap
	Find(view *epoch.View, search lookup.Search) ([]record.Entry, error)
	FindBlob(requester diskqueue.Requester, view *epoch.View, name string, blob rangeset.Range) (*record.Entry, error)
	ReadPayload(requester diskqueue.Requester, entry *record.Entry, payloadOffset uint64, destination []byte) error
	CheckPayload(request lookup.Request, entry *record.Entry) error
	CompletePayload(request lookup.Request, entry *record.Entry, prefix, suffix []byte) ([]byte, error)
	ComparePayload(request lookup.Request, entry *record.Entry, payload []byte, isAuthentic bool) (hasLostBlock bool, err error)
}
