package protocol

import (
	"encoding/json"
	"testing"
)

func TestOlderHeartbeatWithAFailedDiskProvesNoCopy(t *testing.T) {
	for encoded, expected := range map[string]bool{
		`{"missing_bytes":0}`:                            false,
		`{"missing_bytes":0,"has_all_disks":true}`:       true,
		`{"missing_bytes":0,"counts_failed_disks":true}`: true,
	} {
		var heartbeat Heartbeat
		err := json.Unmarshal([]byte(encoded), &heartbeat)
		if isKnown := heartbeat.CopyReport().MissingBytes != nil; err != nil || isKnown != expected {
			t.Errorf("%s: isKnown=%t, expected %t; err=%v", encoded, isKnown, expected, err)
		}
	}
}
