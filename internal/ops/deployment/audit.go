package deployment

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/user"

	"github.com/rivenmoor/chainstore/internal/wire/audit"
)

// RecordCommand appends record to the directory's audit.jsonl, with the local user as its
// identity. It does nothing if d is not a deployment directory.
func (d Directory) RecordCommand(record audit.Record) error {
	if _, err := os.Stat(d.inventoryFile()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if current, err := user.Current(); err == nil {
		host, _ := os.Hostname()
		record.Identity = cmp.Or(os.Getenv("SUDO_USER"), current.Username) + "@" + host
	}
	file, err := audit.OpenFile(d.join("audit.jsonl"))
	if err != nil {
		return err
	}
	return errors.Join(audit.WriteRecord(file.NewHandler(), record), file.Close())
}
