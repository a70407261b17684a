//go:build linux

package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/logqueue"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/registry/embedded"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type processCommands struct {
	Dev      devCommand      `cmd:"" group:"Processes" help:"Run a local cluster in the foreground."`
	Server   serverCommand   `cmd:"" group:"Processes" help:"Run a storage server."`
	Registry registryCommand `cmd:"" group:"Processes" help:"Run a registry node (embedded etcd)."`
}

// logFlushTimeout bounds how long a blocked stderr delays a node's exit.
const logFlushTimeout = time.Second

// nodeFlags are the flags of both kinds of node.
type nodeFlags struct {
	Config      configFile `placeholder:"FILE" help:"TOML file whose keys are the names of these flags. A flag overrides it."`
	Name        string     `required:"" help:"This node's name."`
	Credentials string     `type:"path" placeholder:"DIR" help:"Credentials from 'chainstore init'; enables TLS and authentication."`
	Insecure    bool       `help:"Listen beyond loopback without --credentials."`
	LogLevel    slog.Level `default:"info" placeholder:"LEVEL" help:"debug, info (the default), warn or error."`
	LogFormat   string     `default:"text" enum:"text,json" help:"Format of the log on stderr: text or json."`
}

// installLogger makes the node's logger the default one and returns it. From then on, a blocked
// or closed stderr neither stops nor ends the process.
func (f *nodeFlags) installLogger(env *environment) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE)
	options := &slog.HandlerOptions{Level: f.LogLevel}
	logger, queue := logqueue.NewLogger(env.stderr, func(output io.Writer) slog.Handler {
		if f.LogFormat == "json" {
			return slog.NewJSONHandler(output, options)
		}
		return slog.NewTextHandler(output, options)
	})
	env.stderr = queue
	env.flushStderr = func() { queue.Flush(logFlushTimeout) }
	logger = logger.With("node", f.Name)
	slog.SetDefault(logger)
	return logger
}

// loadCredentials returns nil without --credentials.
func (f *nodeFlags) loadCredentials() (*security.Credentials, error) {
	if f.Credentials == "" {
		return nil, nil
	}
	credentials, err := security.LoadCredentials(f.Credentials)
	if err != nil {
		return nil, fmt.Errorf("--credentials: %w", err)
	}
	return credentials, nil
}

type registryCommand struct {
	nodeFlags
	Listen     string          `required:"" placeholder:"HOST:PORT" help:"Listen address for servers."`
	Peers      []embedded.Peer `required:"" placeholder:"NAME=HOST:PORT" help:"Peer addresses of all 1, 3 or 5 nodes, in the same order on each."`
	PeerListen string          `placeholder:"HOST:PORT" help:"Listen address for the other nodes (default: this node's entry in --peers)."`
	DataDir    string          `required:"" type:"path" placeholder:"DIR" help:"Data directory."`
	Bootstrap  bool            `help:"Create an empty registry if every node answers that it is empty."`
}

func (c *registryCommand) Run(env *environment) (err error) {
	config := embedded.Config{
		Name: c.Name, Peers: c.Peers, ClientAddress: c.Listen, PeerAddress: c.PeerListen, Directory: c.DataDir,
		Bootstrap: c.Bootstrap, Insecure: c.Insecure, Logger: c.installLogger(env),
	}
	if config.Credentials, err = c.loadCredentials(); err != nil {
		return err
	}
	addresses := []string{c.Listen, c.PeerListen}
	for _, peer := range c.Peers {
		addresses = append(addresses, peer.Address)
	}
	// etcd resolves a peer's name for each connection, within a timeout of 1.5 s.
	platform.InstallHostCache(env.ctx, addresses)
	return embedded.Run(env.ctx, config)
}
