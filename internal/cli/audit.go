package cli

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/wire/audit"
)

// auditedCommand can act without a server, on the authority's keys or on the registry.
type auditedCommand interface {
	recordCommand(record audit.Record) error
}

// auditCommand records the selected command and its result, if it is an auditedCommand.
func auditCommand(env *environment, selected *kong.Context, result error) {
	command, isAudited := selected.Selected().Target.Addr().Interface().(auditedCommand)
	if !isAudited {
		return
	}
	err := command.recordCommand(audit.Record{
		Protocol: "command", Operation: selected.Selected().Path(), IsAdministration: true, Detail: strings.Join(selected.Args, " "), Err: result,
	})
	if err != nil {
		fmt.Fprintln(env.stderr, "warning: the command is not in the audit log:", err)
	}
}
