package embedded

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/rivenmoor/chainstore/internal/wire/audit"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// auditWrite records a request that may change keys. That includes the commands that bypass the servers.
func auditWrite(ctx context.Context, log *audit.Log, request, response any, err error) {
	record := audit.Record{Protocol: "registry", IsAdministration: true, Err: err}
	record.Operation, record.Name = findWrite(request)
	if record.Operation == "" {
		return
	}
	if outcome, isTransaction := response.(*etcdserverpb.TxnResponse); isTransaction && err == nil && !outcome.Succeeded {
		record.Err = protocol.Errorf(protocol.Written, "the transaction's condition is false")
	}
	if caller, isKnown := peer.FromContext(ctx); isKnown {
		record.Peer = caller.Addr.String()
		if session, isEncrypted := caller.AuthInfo.(credentials.TLSInfo); isEncrypted && len(session.State.PeerCertificates) > 0 {
			record.Identity = session.State.PeerCertificates[0].Subject.CommonName
		}
	}
	log.Record(record)
}

// findWrite returns the first change in request and its key, or "".
func findWrite(request any) (operation, key string) {
	switch request := request.(type) {
	case *etcdserverpb.PutRequest:
		if request != nil {
			return "put", string(request.Key)
		}
	case *etcdserverpb.DeleteRangeRequest:
		if request != nil {
			return "delete", string(request.Key)
		}
	case *etcdserverpb.TxnRequest:
		for _, step := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
			for _, nested := range []any{step.GetRequestPut(), step.GetRequestDeleteRange(), step.GetRequestTxn()} {
				if operation, key = findWrite(nested); operation != "" {
					return operation, key
				}
			}
		}
	}
	return "", ""
}
