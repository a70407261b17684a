package tail

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// foundObject has either this chain's record of an object, or the manifest from an earlier owner of its slot.
type foundObject struct {
	chain    uint32
	entry    *record.Entry
	manifest []byte
}

// readManifest replies unless it returns an error. The epoch of view is confirmed.
func (t *Tail) readManifest(view *epoch.View, request *transport.Request, read *protocol.ReadRequest, mayReadContent bool, arrival time.Time) error {
	requester := diskqueue.Requester{Class: diskqueue.SmallRead, Caller: request.Caller()}
	object, err := t.findObject(requester, view, read.Name)
	if err != nil {
		return err
	}
	return t.replyWithManifest(request, requester, read, object, mayReadContent, arrival)
}

// findObject returns NotFound only if this chain owns the slot, and it and every earlier owner have proven the absence.
func (t *Tail) findObject(requester diskqueue.Requester, view *epoch.View, name string) (foundObject, error) {
	query := protocol.FrozenQuery{Name: name}
	role := t.Slots.ResolveSlot(view, query.Slot())
	if !role.HasTenure() {
		return foundObject{}, t.Slots.ReferToOwner(role)
	}
	local, localError := t.Finder.FindCurrent(view, lookup.NewObjectSearch(name).Before(role.FreezeEpoch).ForReader(requester))
	switch {
	case len(local.Entries) > 0 && !local.MayBeSuperseded:
		return foundObject{chain: view.Projection.Chain, entry: &local.Entries[0]}, nil
	case !role.IsOwner:
		return foundObject{}, t.Slots.ReferToOwner(role)
	}
	earlier, err := t.Slots.Consult(role.Earlier, query, true)
	switch {
	case earlier.Outcome == protocol.FrozenPresent:
		return foundObject{chain: earlier.Chain, manifest: earlier.Manifest}, nil
	case localError != nil:
		return foundObject{}, localError
	case err != nil:
		return foundObject{}, err
	case len(local.Entries) > 0:
		return foundObject{chain: view.Projection.Chain, entry: &local.Entries[0]}, nil
	case earlier.Outcome == protocol.FrozenSupersedable:
		return foundObject{chain: earlier.Chain, manifest: earlier.Manifest}, nil
	}
	absence := protocol.Errorf(protocol.NotFound, "object %q does not exist", name)
	if local.HasUnidentifiedLoss || earlier.Outcome == protocol.FrozenWaived {
		absence.HasUnidentifiedLoss = true
		absence.Message += ", unless it was among records that were lost with their names"
	}
	return foundObject{}, absence
}

func (t *Tail) replyWithManifest(request *transport.Request, requester diskqueue.Requester, read *protocol.ReadRequest, object foundObject, mayReadContent bool, arrival time.Time) error {
	length := uint64(len(object.manifest))
	if object.entry != nil {
		length = object.entry.Length
	}
	return t.replyWithBuffer(request, length, arrival, func(data *buffer.Buffer) (err error) {
		if object.entry != nil {
			err = t.Finder.ReadPayload(requester, object.entry, 0, data.Bytes)
		} else {
			copy(data.Bytes, object.manifest)
		}
		if err == nil && !mayReadContent {
			err = withholdContent(data, read.Name)
		}
		if read.NeedsHolder {
			data.Bytes = codec.AppendUint32(data.Bytes, object.chain)
		}
		return err
	})
}

func withholdContent(data *buffer.Buffer, name string) error {
	decoded, err := manifest.Decode(data.Bytes)
	if err != nil {
		return protocol.Errorf(protocol.PermissionDenied, "manifest of object %q cannot be decoded, so only a token that may read gets it: %v", name, err)
	}
	// The placeholder can be longer than the content that it replaces.
	data.Bytes = append(data.Bytes[:0], decoded.WithholdContent().Encode()...)
	return nil
}
