package server

import (
	"cmp"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/audit"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// operationNames label the requests of clients and operators in the audit log.
var operationNames = map[protocol.Type]string{
	protocol.TypeOccupancy: "check_occupancy", protocol.TypeWatch: "watch",

	protocol.TypeHello: "hello", protocol.TypeTopology: "topology", protocol.TypeWrite: "write", protocol.TypeSpace: "check_space",
	protocol.TypeCompare: "compare", protocol.TypeRead: "read", protocol.TypeIndex: "read_index", protocol.TypeList: "list",
	protocol.TypeStatus: "status", protocol.TypeRegistryStatus: "registry_status", protocol.TypeHistory: "epochs", protocol.TypeUsage: "usage",
	protocol.TypeChangeMap: "change_map", protocol.TypeVerify: "verify", protocol.TypeLosses: "list_losses", protocol.TypeFreeze: "freeze", protocol.TypeWaive: "waive",
	protocol.TypeCopies: "count_copies", protocol.TypeCompactRevocations: "compact_revocations", protocol.TypeRevocationList: "list_revocations",
	protocol.TypeMirrorPosition: "mirror_position", protocol.TypeMirrorReport: "mirror_report", protocol.TypeMirrorPoll: "mirror_poll", protocol.TypeMirrorResult: "mirror_result",
}

// writeOperationNames refine "write". They equal those of HTTP.
var writeOperationNames = [...]string{record.KindAppend: "append", record.KindReserve: "reserve", record.KindObject: "put_object", record.KindRedirect: "bind_key"}

func selectWriteOperation(kind record.Kind) string {
	if int(kind) < len(writeOperationNames) {
		return writeOperationNames[kind]
	}
	return ""
}

// auditTarget is what the handler of a request has decoded of it.
type auditTarget struct {
	// operation is empty if the request's type says enough.
	operation, name string
	isSet           bool
}

// setAuditTarget marks the current request as an access to name.
func (s *session) setAuditTarget(operation, name string) {
	s.target = auditTarget{operation, name, true}
}

func (s *session) newAuditRecord(requestType protocol.Type, err error) audit.Record {
	result := audit.Record{Protocol: "binary", TokenID: s.principal.TokenID, Peer: platform.PeerAddress(s.conn), Err: err}
	result.Operation = cmp.Or(s.target.operation, operationNames[requestType])
	if result.Operation == "" {
		result.Operation = fmt.Sprint("type_", uint8(requestType))
	}
	result.Name = s.target.name
	if certificate := platform.PeerCertificate(s.conn); certificate != nil {
		result.Identity = certificate.Subject.CommonName
	}
	return result
}

// auditRequest records a refusal or an access, and clears the target. A gateway records the
// requests that it makes for others, which carry a tag.
func (s *session) auditRequest(header transport.Header, err error) {
	log := s.server.config.Audit
	isAccess := s.target.isSet && log.RecordsAccess() && (s.principal.Role != access.RoleMember || header.Tag() == 0)
	if isAccess || err != nil && log != nil && audit.IsRefusal(err) {
		log.Record(s.newAuditRecord(header.Type, err))
	}
	s.target = auditTarget{}
}

// answerAudited is answerJSONAsync for administration. describe runs before answer. It returns
// "" for a request that only continues an earlier one.
func answerAudited[Input, Output any](answer func(Input) (Output, error), describe func(Input) string) handler {
	return handleJSON(func(session *session, request *transport.Request, input Input) {
		config := &session.server.config
		entry := session.newAuditRecord(request.Type, nil)
		entry.IsAdministration = true
		config.Runtime.Go(func() {
			if config.Audit != nil {
				entry.Detail = describe(input)
			}
			output, err := answer(input)
			if entry.Detail != "" {
				entry.Err = err
				config.Audit.Record(entry)
			}
			request.ReplyJSON(output, err)
		})
	})
}

func (s *Server) describeMapChange(next cluster.Map) string {
	if s.topology.Snapshot().MapVersion()+1 < next.Version {
		_ = s.topology.RefreshMap() // The change repeats this and returns the error.
	}
	current := s.ClusterMap()
	if current == nil || current.Version+1 != next.Version {
		return fmt.Sprintf("version=%d", next.Version)
	}
	return current.DescribeDifference(&next)
}

func describeVerification(request protocol.VerifyRequest) string {
	if request.Cursor != (protocol.LogPosition{}) || len(request.Disks) > 0 {
		return ""
	}
	return "start"
}

func describeFreeze(request protocol.FreezeRequest) string {
	return fmt.Sprintf("replacement_epoch=%d restored_epoch_count=%d", request.Replacement.ID().Number, request.RestoredEpochCount)
}

func describeWaiver(request protocol.WaiveRequest) string {
	if len(request.Losses) == 0 {
		return ""
	}
	return fmt.Sprintf("epoch=%d loss_count=%d first_loss=%q", request.Epoch.Number, len(request.Losses), request.Losses[0])
}

func describeCompaction(struct{}) string { return "move revoked token IDs into a list" }
