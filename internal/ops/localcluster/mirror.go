package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// MirrorAgentName names the process and the log of the agent that StartMirror starts.
const MirrorAgentName = "mirror"

// MirrorKeyFile returns the key of the agent that StartMirror starts.
func (c *Cluster) MirrorKeyFile() string { return filepath.Join(c.config.Directory, "mirror.key") }

// MirrorEscrowKeyFile returns the second key that reads that agent's mirror.
func (c *Cluster) MirrorEscrowKeyFile() string {
	return filepath.Join(c.config.Directory, "mirror-escrow.key")
}

// MirrorTokenFile returns the token of that agent, in a secure cluster.
func (c *Cluster) MirrorTokenFile() string { return filepath.Join(c.config.Directory, "mirror.token") }

// ListClientFlags returns the flags with which a command connects to the cluster. They override the environment.
func (c *Cluster) ListClientFlags(tokenFile string) []string {
	caFile := c.CAFile()
	if !c.layout.Secure {
		caFile, tokenFile = "", ""
	}
	return []string{"--endpoints=" + strings.Join(c.Endpoints(), ","), "--cluster-id=" + c.ClusterID(), "--ca-file=" + caFile, "--token-file=" + tokenFile}
}

// StartMirror enables the mirror in the store that storeFlags name, and starts or restarts its agent.
// It creates the keys and the token that are missing.
func (c *Cluster) StartMirror(ctx context.Context, storeFlags ...string) error {
	runCommand := func(arguments ...string) error {
		if output, err := exec.CommandContext(ctx, c.config.Executable, append([]string{"mirror"}, arguments...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("mirror %s: %w: %s", arguments[0], err, strings.TrimSpace(string(output)))
		}
		return nil
	}
	for _, path := range []string{c.MirrorKeyFile(), c.MirrorEscrowKeyFile()} {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			if err := runCommand("create-key", path); err != nil {
				return err
			}
		}
	}
	if err := c.prepareMirrorToken(); err != nil {
		return err
	}
	storeFlags = append(slices.Clip(storeFlags), "--key-file="+c.MirrorKeyFile())
	if err := runCommand(slices.Concat([]string{"enable", "--escrow-key-file=" + c.MirrorEscrowKeyFile()}, storeFlags, c.ListClientFlags(c.TokenFile()))...); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return errors.New("start the mirror agent: the cluster was stopped")
	}
	killProcesses(c.processes[MirrorAgentName])
	command := slices.Concat([]string{c.config.Executable, "mirror", "run"}, storeFlags, c.ListClientFlags(c.MirrorTokenFile()))
	p, err := startProcess(command, c.LogPath(MirrorAgentName), false)
	if err != nil {
		return fmt.Errorf("start the mirror agent: %w", err)
	}
	c.processes[MirrorAgentName] = p
	return nil
}

// KillMirror sends SIGKILL to the agent that StartMirror has started, if any, and waits for its exit.
func (c *Cluster) KillMirror() { killProcesses(c.lookupProcess(MirrorAgentName)) }

func (c *Cluster) prepareMirrorToken() error {
	if _, err := os.Stat(c.MirrorTokenFile()); !c.layout.Secure || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	authority, err := security.OpenAuthority(c.AuthorityDirectory())
	if err != nil {
		return err
	}
	token, _, err := authority.IssueToken(access.RoleMirror, nil, 0)
	if err != nil {
		return err
	}
	return security.WriteSecretFile(c.MirrorTokenFile(), []byte(token+"\n"))
}
