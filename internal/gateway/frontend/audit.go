package frontend

import (
	"cmp"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/audit"
)

// auditRequest records a refusal, or an authenticated request that does not only monitor.
func (g *Gateway) auditRequest(x *Exchange, operation string, err error) {
	isAccess := g.Audit.RecordsAccess() && x.Principal.Role != "" && operation != "metrics" && operation != "status_page"
	if !isAccess && !audit.IsRefusal(err) {
		return
	}
	prefix := x.Request.URL.Query().Get("prefix")
	record := audit.Record{
		Protocol: "http", Operation: operation, Name: cmp.Or(x.Name, prefix),
		TokenID: x.Principal.TokenID, Peer: x.Request.RemoteAddr, Err: err,
	}
	if strings.HasPrefix(operation, "s3_") {
		record.Protocol = "s3"
	}
	if operation == "s3_list_objects" && prefix != "" {
		record.Name = strings.TrimSuffix(x.Name, "/") + "/" + prefix
	}
	g.Audit.Record(record)
	if x.SourceName != "" {
		record.Operation = "s3_copy_source"
		record.Name = x.SourceName
		g.Audit.Record(record)
	}
}
