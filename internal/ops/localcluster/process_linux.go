package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// newProcessAttributes gives a child its own process group, so that only the
// parent receives a terminal's SIGINT.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// lowerThreadPriority raises the nice value of the calling thread, which its children inherit.
func lowerThreadPriority() {
	const niceValue = 10
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), niceValue) // It fails if the value is already higher.
}

// findProcess returns the ID of a process that was started with the arguments
// of command and possibly more, or zero.
func findProcess(command []string) int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline") // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A process that has exited has no arguments.
		arguments := strings.Split(string(content), "\x00")
		if len(arguments) >= len(command) && slices.Equal(arguments[1:len(command)], command[1:]) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	return 0
}
