package server

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestMirrorAgentMayFetchOnlyRawBytesInTheBackground(t *testing.T) {
	modes := []protocol.FetchMode{protocol.FetchRaw, protocol.FetchCheck, protocol.FetchBlocks, protocol.FetchCopies, protocol.FetchFragment, protocol.FetchAdopt, ""}
	for _, mode := range modes {
		for _, isUrgent := range []bool{false, true} {
			fetch := protocol.FetchRequest{Mode: mode, IsUrgent: isUrgent}
			agentErr, memberErr := authorizeFetch(access.Principal{Role: access.RoleMirror}, fetch), authorizeFetch(access.Principal{Role: access.RoleMember}, fetch)
			if expected := mode == protocol.FetchRaw && !isUrgent; (agentErr == nil) != expected || memberErr != nil {
				t.Errorf("%+v: agent's error = %v, member's = %v; expected is_allowed=%t and true", fetch, agentErr, memberErr, expected)
			}
		}
	}
}
