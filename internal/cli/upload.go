package cli

import (
	"cmp"
	"os"
	"os/user"
	"path/filepath"
	"runtime"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// uploadFlags are the flags that put and sync share.
type uploadFlags struct {
	BandwidthLimit *string `name:"bwlimit" placeholder:"RATE" help:"Upload limit as in rclone: 10M is 10 MiB/s, and '08:00,2M 18:00,off' a timetable."`
	StateDirectory string  `name:"state-dir" env:"CHAINSTORE_STATE_DIR" placeholder:"PATH" help:"Where the progress of uploads is saved (default: chainstore in $$XDG_STATE_HOME, or else in ~/.local/state, ~/Library/Application Support or %LocalAppData%)."`
	// AssumeComplete needs no marker, size or digest. It is off, because a failed writer's fragment would take the name
	// permanently. Turn it on if the source has no other sign of its end. See journal/bugs/K5.md.
	AssumeComplete bool `env:"CHAINSTORE_ASSUME_COMPLETE" help:"Take the end of a pipe, or for sync a settled file, as complete. If its writer has failed or paused, the name keeps the fragment."`
	sourceFlags
}

func (f *uploadFlags) configureUploads(copier *transfer.Copier) (err error) {
	copier.AssumesClosed = f.AssumeClosed
	copier.Expected.AssumesComplete = f.AssumeComplete
	copier.StateDirectory = cmp.Or(f.StateDirectory, findStateDirectory())
	if f.BandwidthLimit == nil {
		return nil
	}
	if copier.Bandwidth, err = transfer.ParseBandwidthLimit(*f.BandwidthLimit); err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "--bwlimit: %v", err)
	}
	return nil
}

// findStateDirectory returns "" for a user without a home directory.
func findStateDirectory() string {
	if base := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(base) {
		return filepath.Join(base, "chainstore")
	}
	if base := os.Getenv("LocalAppData"); runtime.GOOS == "windows" && filepath.IsAbs(base) {
		return filepath.Join(base, "chainstore")
	}
	home, err := os.UserHomeDir()
	if err != nil {
		// A service may run without $HOME.
		account, err := user.Current()
		if err != nil || account.HomeDir == "" {
			return ""
		}
		home = account.HomeDir
	}
	switch runtime.GOOS {
	case "windows":
		return filepath.Join(home, "AppData", "Local", "chainstore")
	case "darwin":
		return filepath.Join(home, "Library", "Application Support", "chainstore")
	default:
		return filepath.Join(home, ".local", "state", "chainstore")
	}
}
