package history

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// appendIdentity is equal for the appends that must share one stored blob.
type appendIdentity struct {
	prefix, key string
	// pinned is set only for an append without a key.
	pinned *Operation
}

func identifyAppend(o *Operation) appendIdentity {
	if o.Key != "" {
		return appendIdentity{prefix: o.Name, key: o.Key}
	}
	return appendIdentity{pinned: o}
}

// checkDuplicates verifies that an idempotency key has one receipt, and that a key or a
// pinned append has one stored blob.
func (c *checker) checkDuplicates(files []*fileEvidence) {
	appends := slices.DeleteFunc(c.selectOperations(KindAppend), func(o *Operation) bool { return o.Key == "" && !o.IsPinned })
	isReported := map[appendIdentity]bool{}
	firstAppends := map[appendIdentity]*Operation{}
	for _, o := range appends {
		switch identity := identifyAppend(o); {
		case o.Error != "" || isReported[identity]:
		case firstAppends[identity] == nil:
			firstAppends[identity] = o
		case firstAppends[identity].Result != o.Result:
			c.addViolation("R4", fmt.Sprintf("idempotency key %q has two receipts", o.Key), o, firstAppends[identity])
			isReported[identity] = true
		}
	}

	firstBlobs := map[appendIdentity]Descriptor{}
	for _, file := range files {
		for _, seen := range file.observations {
			// A payload below one cell does not identify its append.
			o := seen.source
			if o == nil || o.Key == "" && !o.IsPinned || o.Length < cellBytes {
				continue
			}
			identity := identifyAppend(o)
			blob := Descriptor{Name: file.name, Offset: seen.Start}
			if first, exists := firstBlobs[identity]; !exists {
				firstBlobs[identity] = blob
			} else if first != blob && !isReported[identity] {
				c.addViolation("R4", fmt.Sprintf("append is stored at offset %d of file %s and at offset %d of file %s",
					first.Offset, first.Name, blob.Offset, blob.Name), o, seen.witness)
				isReported[identity] = true
			}
		}
	}
}

// checkKeyRefusals verifies that a keyed append is invalid only if its key was also used with other bytes.
func (c *checker) checkKeyRefusals() {
	appendsByKey := map[appendIdentity][]*Operation{}
	appends := slices.DeleteFunc(c.selectOperations(KindAppend), func(o *Operation) bool { return o.Key == "" })
	for _, o := range appends {
		appendsByKey[identifyAppend(o)] = append(appendsByKey[identifyAppend(o)], o)
	}
	for _, o := range appends {
		conflicts := func(other *Operation) bool {
			return (other.Seed != o.Seed || other.Length != o.Length) && !c.precedes(o, other)
		}
		if o.Error == protocol.InvalidArgument && !slices.ContainsFunc(appendsByKey[identifyAppend(o)], conflicts) {
			c.addViolation("R4", fmt.Sprintf("idempotency key %q is refused, although it was not used with other bytes", o.Key), o)
		}
	}
}
