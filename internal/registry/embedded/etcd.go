package embedded

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
)

const (
	heartbeatInterval = electionTimeout / 10
	// quotaBytes is etcd's recommended maximum: about ten million projections.
	quotaBytes = 8 << 30
	// maxRequestBytes bounds a cluster map, which takes about 150 bytes per server.
	maxRequestBytes = 8 << 20
	// Compaction frees the deleted cluster maps. Nothing reads an old revision.
	compactionRetention = "5m"
)

// disableProxies makes etcd dial its peers directly. Its transport always uses
// http.ProxyFromEnvironment, which reads the environment on first use.
func disableProxies() error {
	return errors.Join(os.Setenv("NO_PROXY", "*"), os.Setenv("no_proxy", "*"))
}

func (n *node) startEtcd(plan startPlan) (*embed.Etcd, error) {
	config := embed.NewConfig()
	config.Name = n.Name
	config.Dir = n.directory.etcdPath()
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newZapLogger(n.Logger))
	config.TickMs = uint(heartbeatInterval.Milliseconds())
	config.ElectionMs = uint(electionTimeout.Milliseconds())
	config.QuotaBackendBytes = quotaBytes
	config.MaxRequestBytes = maxRequestBytes
	config.AutoCompactionMode = embed.CompactorModePeriodic
	config.AutoCompactionRetention = compactionRetention
	config.EnableGRPCGateway = false
	// The strict check refuses a change until the members have been connected for
	// 5 s. It is not needed: only a stopped member is removed, and only a learner added.
	config.StrictReconfigCheck = false
	config.MaxLearners = len(n.Peers)

	var err error
	config.ListenClientUrls = nil // See serveClients.
	if config.ListenPeerUrls, err = n.resolveListenURLs(n.peerListenAddress()); err != nil {
		return nil, err
	}
	config.AdvertiseClientUrls = []url.URL{*n.formatURL(n.advertisedClientAddress())}
	config.AdvertisePeerUrls = []url.URL{*n.formatURL(n.ownPeer().Address)}
	if n.Credentials != nil {
		// etcd reads the certificate and key again for each handshake. The authority
		// signs only members, so the source address of a peer need not be in its certificate.
		config.PeerTLSInfo = transport.TLSInfo{
			CertFile: n.Credentials.CertificateFile(), KeyFile: n.Credentials.KeyFile(), TrustedCAFile: n.Credentials.CAFile(),
			ClientCertAuth: true, SkipClientSANVerify: true,
		}
		config.TlsMinVersion = "TLS1.3"
	}

	config.InitialCluster = n.formatInitialCluster(plan)
	config.ClusterState = embed.ClusterStateFlagExisting
	if plan.mode == modeBootstrap {
		// A new token gives new IDs, so etcd rejects messages from an earlier registry.
		config.ClusterState = embed.ClusterStateFlagNew
		config.InitialClusterToken = rand.Text()
	}
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", config.Dir, err)
	}
	return etcd, nil
}

// resolveListenURLs replaces a host name, because etcd binds only IP addresses.
func (n *node) resolveListenURLs(address string) ([]url.URL, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if resolved.IP == nil {
		resolved.IP = net.IPv4zero
	}
	return []url.URL{*n.formatURL(resolved.String())}, nil
}

// formatInitialCluster lists the members for an empty directory. etcd matches
// the other members by URL, so their IDs serve as names.
func (n *node) formatInitialCluster(plan startPlan) string {
	entries := []string{n.Name + "=" + n.formatURL(n.ownPeer().Address).String()}
	for _, member := range plan.members {
		if member.ID != n.unusedLearnerID {
			entries = append(entries, fmt.Sprintf("%x=%s", member.ID, member.PeerURLs[0]))
		}
	}
	return strings.Join(entries, ",")
}

// closeEtcd hands over the leadership first, so that a planned restart causes no
// election timeout. It interrupts requests instead of waiting for them.
func closeEtcd(etcd *embed.Etcd) {
	timer := time.AfterFunc(electionTimeout, etcd.Server.HardStop)
	defer timer.Stop()
	etcd.Server.Stop()
	etcd.Close()
}
