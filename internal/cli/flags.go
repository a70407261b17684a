package cli

import (
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/timerange"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// clientFlags are the flags of every command that connects to a cluster.
type clientFlags struct {
	Endpoints []string      `env:"CHAINSTORE_ENDPOINTS" default:"127.0.0.1:7100,127.0.0.1:7102,127.0.0.1:7104" placeholder:"HOST:PORT" help:"Addresses of some servers, not their HTTP ports (default: those of 'chainstore dev')."`
	ClusterID string        `name:"cluster-id" env:"CHAINSTORE_CLUSTER_ID" placeholder:"ID" help:"Use only this cluster. Required without TLS, except on loopback."`
	Timeout   time.Duration `env:"CHAINSTORE_TIMEOUT" default:"30s" help:"How long a request may make no progress, retries included."`
	JSON      bool          `name:"json" help:"Print JSON."`
	CAFile    string        `name:"ca-file" env:"CHAINSTORE_CA_FILE" placeholder:"PATH" help:"Certificate of the cluster's authority; enables TLS."`
	TokenFile string        `env:"CHAINSTORE_TOKEN_FILE" placeholder:"PATH" help:"File that contains the access token."`
}

// loadConfig validates the flags and loads the files that they name.
func (f *clientFlags) loadConfig() (client.Config, error) {
	if f.Timeout <= 0 {
		return client.Config{}, protocol.Errorf(protocol.InvalidArgument, "--timeout is %v, expected a positive duration", f.Timeout)
	}
	config := client.Config{ClusterID: strings.TrimSpace(f.ClusterID), Timeout: f.Timeout}
	for _, endpoint := range f.Endpoints {
		endpoint = strings.TrimSpace(endpoint)
		if endpoint != "" {
			config.Endpoints = append(config.Endpoints, endpoint)
		}
	}
	var err error
	if f.CAFile != "" {
		if config.TLS, err = security.LoadClientTLS(f.CAFile); err != nil {
			return client.Config{}, protocol.Errorf(protocol.InvalidArgument, "--ca-file: %v", err)
		}
	}
	if f.TokenFile != "" {
		if config.Token, err = security.ReadTokenFile(f.TokenFile); err != nil {
			return client.Config{}, protocol.Errorf(protocol.InvalidArgument, "--token-file: %v", err)
		}
	}
	return config, nil
}

// readOptionalFlag returns "" for a flag that is absent. It refuses an empty value, as from
// an unset shell variable, for a flag whose absence removes a protection.
func readOptionalFlag(name string, value *string) (string, error) {
	if value == nil {
		return "", nil
	}
	if *value == "" {
		return "", protocol.Errorf(protocol.InvalidArgument, "%s is empty, expected a value or no flag", name)
	}
	return *value, nil
}

// withClient calls run with a new client and closes the client afterwards.
func (f *clientFlags) withClient(run func(store *client.Client) error) error {
	return f.withClientAndPrincipal(func(store *client.Client, _ access.Principal) error { return run(store) })
}

// withClientAndPrincipal also passes the unverified claims of the token, which are zero without one.
func (f *clientFlags) withClientAndPrincipal(run func(*client.Client, access.Principal) error) error {
	config, err := f.loadConfig()
	if err != nil {
		return err
	}
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer store.Close()
	claims, _ := security.ParseClaims(config.Token) // It fails only without a token.
	return run(store, access.Principal{Role: claims.Role, Scopes: claims.ListScopes()})
}

// timeFlags select by the time of storing.
type timeFlags struct {
	Since *string `placeholder:"TIME" help:"Only what was stored at or after 2027-01-08T15:04:05Z, 2027-01-08 (UTC) or 90m (ago)."`
	Until *string `placeholder:"TIME" help:"Only what was stored before that time."`
}

func (f *timeFlags) parseTimes() (timerange.Range, error) {
	return timerange.Parse(f.Since, f.Until, time.Now())
}
