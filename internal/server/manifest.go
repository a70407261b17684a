package server

import (
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/head"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// validateManifest refuses an object that readers could not decode, since nothing can delete it.
// It leaves a payload that was damaged in transit to the head, whose refusal the client retries.
func validateManifest(write *head.Write) error {
	if write.Kind != record.KindObject {
		return nil
	}
	err := manifest.ValidateRecord(write.Name, write.Attributes, write.Payload)
	if err == nil || checksum.Compute(write.Payload) != write.Checksum {
		return nil
	}
	return protocol.Errorf(protocol.InvalidArgument, "manifest of object %q is invalid: %v", write.Name, err)
}
