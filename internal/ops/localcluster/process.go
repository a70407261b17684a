package localcluster

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
)

// process is a running or exited child.
type process struct {
	command *exec.Cmd
	// exit is closed once the child has been reaped.
	exit chan struct{}
}

// startProcess starts a child that appends its output to logPath and does not
// outlive this process.
func startProcess(arguments []string, logPath string, hasLowPriority bool) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{command: exec.Command(arguments[0], arguments[1:]...), exit: make(chan struct{})}
	p.command.Stdout = logFile
	p.command.Stderr = logFile
	p.command.SysProcAttr = newProcessAttributes()
	startError := make(chan error)
	go func() {
		// The kernel sends the parent-death signal when the forking thread exits, so
		// this goroutine keeps its thread for as long as the child runs.
		runtime.LockOSThread()
		if hasLowPriority {
			lowerThreadPriority() // The thread stays locked, so it ends with the goroutine.
		} else {
			defer runtime.UnlockOSThread()
		}
		err := p.command.Start()
		startError <- err
		if err == nil {
			_ = p.command.Wait() // ProcessState has the result.
			close(p.exit)
		}
	}()
	if err := <-startError; err != nil {
		return nil, err
	}
	return p, nil
}

// isRunning is false for a nil process.
func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exit:
		return false
	default:
		return true
	}
}

// killProcesses sends SIGKILL to all of processes, and then waits for them.
func killProcesses(processes ...*process) {
	for _, p := range processes {
		if p.isRunning() {
			_ = p.command.Process.Kill() // It fails only if the process has exited.
		}
	}
	for _, p := range processes {
		if p != nil {
			<-p.exit
		}
	}
}

// ReadLogTail returns the last lineCount lines of the log at path.
func ReadLogTail(path string, lineCount int) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
