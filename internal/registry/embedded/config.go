package embedded

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// Peer is one node of the registry.
type Peer struct {
	Name string
	// Address is the HOST:PORT at which the other nodes reach its peer listener.
	Address string
}

var peerNamePattern = regexp.MustCompile(`^[^\s,=]+$`)

// UnmarshalText parses NAME=HOST:PORT.
func (p *Peer) UnmarshalText(text []byte) error {
	name, address, _ := strings.Cut(strings.TrimSpace(string(text)), "=")
	host, port, _ := net.SplitHostPort(address)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || host == "" || !peerNamePattern.MatchString(name) {
		return fmt.Errorf("peer is %q, expected NAME=HOST:PORT", text)
	}
	*p = Peer{Name: name, Address: address}
	return nil
}

// Config describes one registry node.
type Config struct {
	Name string
	// Peers lists every node, this one included, in the same order on all nodes.
	Peers []Peer
	// ClientAddress is the listen address for servers.
	ClientAddress string
	// PeerAddress is the listen address for other nodes. It defaults to the node's entry in Peers.
	PeerAddress string
	Directory   string
	// Bootstrap lets the first of Peers create a registry when every node is empty.
	Bootstrap bool
	// Credentials, if not nil, enable mutual TLS on both listeners.
	Credentials *security.Credentials
	// Insecure permits listening beyond loopback without Credentials.
	Insecure bool
	Logger   *slog.Logger
}

func (c *Config) validate() error {
	if !slices.Contains([]int{1, 3, 5}, len(c.Peers)) {
		return fmt.Errorf("--peers lists %d nodes, expected 1, 3 or 5", len(c.Peers))
	}
	for index, peer := range c.Peers {
		if slices.ContainsFunc(c.Peers[:index], func(other Peer) bool { return other.Name == peer.Name || other.Address == peer.Address }) {
			return fmt.Errorf("--peers repeats the name or address of %s=%s", peer.Name, peer.Address)
		}
	}
	if c.findOwnIndex() < 0 {
		return fmt.Errorf("--peers has no entry for --name %q", c.Name)
	}
	if c.Directory == "" {
		return errors.New("--data-dir is empty")
	}
	for _, address := range c.listListenAddresses() {
		if err := security.CheckListenAddress(address, c.Credentials != nil, c.Insecure); err != nil {
			return err
		}
	}
	return nil
}

func (c *Config) findOwnIndex() int {
	return slices.IndexFunc(c.Peers, func(peer Peer) bool { return peer.Name == c.Name })
}

func (c *Config) ownPeer() Peer { return c.Peers[c.findOwnIndex()] }

func (c *Config) peerListenAddress() string { return cmp.Or(c.PeerAddress, c.ownPeer().Address) }

func (c *Config) listListenAddresses() []string {
	return []string{c.ClientAddress, c.peerListenAddress()}
}

// advertisedClientAddress is ClientAddress, with a wildcard replaced by the node's host in Peers.
func (c *Config) advertisedClientAddress() string {
	host, port, _ := net.SplitHostPort(c.ClientAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(c.ownPeer().Address)
	}
	return net.JoinHostPort(host, port)
}

func (c *Config) formatURL(address string) *url.URL {
	if c.Credentials != nil {
		return &url.URL{Scheme: "https", Host: address}
	}
	return &url.URL{Scheme: "http", Host: address}
}

func (c *Config) clientTLS() *tls.Config {
	if c.Credentials == nil {
		return nil
	}
	return c.Credentials.ClientTLS()
}

// serverTLS requires a certificate of the cluster. It is nil without Credentials.
func (c *Config) serverTLS() *tls.Config {
	if c.Credentials == nil {
		return nil
	}
	config := c.Credentials.ServerTLS()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return config
}
