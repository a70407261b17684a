package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// newCommand returns a chainstore command that is a client of the cluster, and otherwise has default settings.
func (t *Testbed) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, t.cluster.Nodes()[0].Command[0], arguments...)
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "CHAINSTORE_") })
	command.Env = append(command.Env, "CHAINSTORE_ENDPOINTS="+strings.Join(t.cluster.Endpoints(), ","))
	if t.options.Secure {
		command.Env = append(command.Env, "CHAINSTORE_CA_FILE="+t.cluster.CAFile(), "CHAINSTORE_TOKEN_FILE="+t.cluster.TokenFile())
	}
	return command
}

// startCommand starts command, which is called name in the proxies' rules.
func (t *Testbed) startCommand(name string, command *exec.Cmd) error {
	// The lock delays the identification of the command's first connection until its PID is known.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := command.Start(); err != nil {
		return err
	}
	t.commandPIDs[name] = command.Process.Pid
	return nil
}

// describeExit adds a failed command's error output to the error of exec.Cmd.Output.
func describeExit(err error) error {
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(exit.Stderr))
	}
	return err
}
