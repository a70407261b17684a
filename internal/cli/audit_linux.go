package cli

import "github.com/rivenmoor/chainstore/internal/wire/audit"

func (f *deploymentFlag) recordCommand(record audit.Record) error {
	return f.directory().RecordCommand(record)
}
