package scenario

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// loopDiskScript mounts a new ext4 image $1 on directory $2, and freezes or
// thaws it for each line of input. At the end of the input it thaws and
// unmounts, so that no frozen filesystem outlives this process, however it ends.
const loopDiskScript = `
PATH=$PATH:/usr/sbin:/sbin
command -v fsfreeze >/dev/null && mkdir -p "$2" && truncate -s 8G "$1" && mkfs.ext4 -q "$1" && mount -o loop "$1" "$2" || exit
trap '' PIPE
rmdir "$2/lost+found"
echo 0
while read -r option; do mountpoint -q "$2" && fsfreeze "$option" "$2"; echo $?; done
mountpoint -q "$2" && { fsfreeze --unfreeze "$2"; umount --lazy "$2"; }
`

// loopDisk is a filesystem on a loop device, on which writes and syncs can be
// made to hang without any support from the server.
type loopDisk struct {
	shell    *exec.Cmd
	input    io.WriteCloser
	statuses *bufio.Scanner
	messages bytes.Buffer
	isFrozen bool
}

func mountLoopDisk(imagePath, directory string) (*loopDisk, error) {
	if os.Geteuid() != 0 {
		return nil, fmt.Errorf("%w: mounting a loop device needs root", errUnsupported)
	}
	d := &loopDisk{shell: exec.Command("sh", "-c", loopDiskScript, "sh", imagePath, directory)}
	d.shell.Stderr = &d.messages
	d.shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var err error
	if d.input, err = d.shell.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := d.shell.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := d.shell.Start(); err != nil {
		return nil, err
	}
	d.statuses = bufio.NewScanner(output)
	if !d.statuses.Scan() {
		d.unmount()
		return nil, fmt.Errorf("%w: cannot mount a loop device on %s: %s", errUnsupported, directory, bytes.TrimSpace(d.messages.Bytes()))
	}
	return d, nil
}

func (d *loopDisk) freeze() error { return d.setFrozen(true, "--freeze") }

func (d *loopDisk) thaw() error { return d.setFrozen(false, "--unfreeze") }

func (d *loopDisk) setFrozen(isFrozen bool, option string) error {
	if d.isFrozen == isFrozen {
		return nil
	}
	fmt.Fprintln(d.input, option)
	if !d.statuses.Scan() || d.statuses.Text() != "0" {
		return fmt.Errorf("fsfreeze %s has exit status %q", option, d.statuses.Text())
	}
	d.isFrozen = isFrozen
	return nil
}

func (d *loopDisk) unmount() {
	d.input.Close()
	_ = d.shell.Wait() // A lazy unmount does not fail.
}
