//go:build long

package cli

import (
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

const (
	stepInterval       = 500 * time.Millisecond
	linkBytesPerSecond = 100e6 / 8
	// uploaderTimeout is shorter than the outage, so that requests fail and sync itself must retry.
	uploaderTimeout = 3 * time.Second
)

func (s *shell) sleepSteps(stepCount int) { time.Sleep(time.Duration(stepCount) * stepInterval) }

// startClusterBehindLink returns a secure cluster whose clients share one slow uplink, and its servers' names.
func startClusterBehindLink(t *testing.T) (*localcluster.Cluster, []string) {
	var started atomic.Pointer[localcluster.Cluster]
	proxies := faultproxy.New(func(caller, proxy *net.TCPAddr) string {
		pids := map[string]int{}
		for _, node := range started.Load().Nodes() {
			pids[node.Name] = node.PID
		}
		if name, err := faultproxy.FindSocketOwner(pids, caller, proxy); name != "" || err != nil {
			return name
		}
		return "client"
	})
	proxies.LimitSocketBuffers()
	t.Cleanup(proxies.Close)
	ports, err := localcluster.ReservePorts(6)
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	var servers []string
	cluster := clustertest.Start(t, localcluster.Config{Chains: 2, RegistryNodes: 1, Secure: true, Advertise: func(node localcluster.Node) string {
		if node.Kind != localcluster.KindServer {
			return node.Address
		}
		address := fmt.Sprint("127.0.0.1:", ports.Base+len(servers))
		servers = append(servers, node.Name)
		testutil.RequireNoError(t, proxies.Listen(node.Name, address, node.Address))
		return address
	}})
	started.Store(cluster)
	proxies.Apply(faultproxy.Rule{From: []string{"client"}, To: servers, Effect: faultproxy.LimitBytes, Link: faultproxy.NewLink(linkBytesPerSecond, 10*time.Millisecond)})
	return cluster, servers
}

// uploader is the sync service of one instrument. It has only an append token.
type uploader struct {
	instrument
	writer  *runWriter
	flags   []string
	process *command
}

func (u *uploader) start() {
	arguments := []string{"sync", u.name, "lab/" + u.name, "--watch", "--settle", "1s", "--timeout", uploaderTimeout.String()}
	if u.marker != "" {
		arguments = append(arguments, "--marker", u.marker)
	}
	u.process = u.writer.startCommand(append(arguments, u.flags...)...)
}

func (u *uploader) restart() {
	u.process.kill()
	if u.process.ProcessState.Exited() {
		u.writer.Fatalf("the uploader of %s exited by itself: %s", u.name, &u.process.stderr)
	}
	u.start()
}

func (u *uploader) compare() *command {
	return u.writer.newCommand(append([]string{"compare", u.name, "lab/" + u.name}, u.flags...)...)
}

func TestRunsAreSyncedThroughFailures(t *testing.T) {
	t.Parallel()
	cluster, servers := startClusterBehindLink(t)
	s := newShell(t, cluster)
	store := s.connect()
	authority, err := security.OpenAuthority(cluster.AuthorityDirectory())
	testutil.RequireNoError(t, err)
	token, _, err := authority.IssueToken(access.RoleAppend, []string{"lab"}, time.Hour)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(s.resolvePath("token"), []byte(token), 0o600))
	var uploaders []*uploader
	for _, instrument := range instruments {
		u := &uploader{instrument: instrument, writer: newRunWriter(s, instrument.name), flags: []string{"--ca-file", cluster.CAFile(), "--token-file", "token"}}
		testutil.RequireNoError(t, os.Mkdir(s.resolvePath(u.name), 0o777))
		u.start()
		uploaders = append(uploaders, u)
	}

	signalServers := func(signal syscall.Signal) {
		for _, name := range servers {
			testutil.RequireNoError(t, cluster.Signal(name, signal))
		}
	}
	faults := map[int]func(){
		4:  func() { testutil.RequireNoError(t, cluster.Kill(servers[0])) },
		8:  func() { testutil.RequireNoError(t, cluster.Restart(servers[0])) },
		10: func() { testutil.RequireNoError(t, cluster.Kill(servers[5])) },
		13: func() { testutil.RequireNoError(t, cluster.Restart(servers[5])) },
		15: func() { signalServers(syscall.SIGSTOP) },
		23: func() { signalServers(syscall.SIGCONT) },
	}
	for step := range runStepCount {
		for index, u := range uploaders {
			u.writeStep(u.writer, step)
			if step%7 == 4+index && step < 15 {
				u.restart()
			}
		}
		if injectFault := faults[step]; injectFault != nil {
			injectFault()
		}
		s.sleepSteps(1)
	}
	testutil.WaitUntilTrue(t, "the last base calls are staged before the marker exists", func() bool {
		return s.countBlobBytes(store, fmt.Sprintf("lab/illumina/Data/Intensities/BaseCalls/L001/C%d.1/L001_1.cbcl", runStepCount/2)) > 0
	})
	for _, u := range uploaders {
		u.restart()
		if objects := s.listObjects(store, u.name); u.marker != "" && len(objects) > 0 {
			t.Errorf("%s has %d objects before its marker, expected none", u.name, len(objects))
		}
		u.finish(u.writer)
	}
	// The last kill interrupts the binding of names, unless that has already ended.
	s.waitForObject(store, "lab/image.ome.zarr/zarr.json")
	uploaders[2].process.kill()
	uploaders[2].start()

	var sourceBytes uint64
	for _, u := range uploaders {
		files := s.readFiles(u.name)
		for path, content := range files {
			sourceBytes += uint64(len(content))
			if u.marker == "" {
				s.waitForObject(store, "lab/"+u.name+"/"+path)
			}
		}
		if u.marker != "" {
			u.process.requireExit("")
			checkMarkerIsLast(t, s.listObjects(store, u.name), strings.TrimSuffix(u.marker, "*"))
		}
		u.compare().requireSuccess()
		s.run("get", "-r", "lab/"+u.name, "copy/"+u.name, "--ca-file", cluster.CAFile(), "--token-file", cluster.TokenFile())
		s.checkFiles("copy/"+u.name, files)
	}
	testutil.RequireNoError(t, cluster.WaitUntilHealthy(t.Context()))
	status, err := store.Status(t.Context())
	testutil.RequireNoError(t, err)
	storedBytes := status.Chains[0].StoredBytes + status.Chains[1].StoredBytes
	t.Logf("the cluster stores %d bytes for %d: %.3f times", storedBytes, sourceBytes, float64(storedBytes)/float64(sourceBytes))
	if storedBytes < sourceBytes || storedBytes > sourceBytes+sourceBytes/10 {
		t.Errorf("stored bytes = %d, expected 1 to 1.1 times %d", storedBytes, sourceBytes)
	}
}

func (s *shell) listObjects(store *client.Client, runName string) (objects []client.Object) {
	for object, err := range store.ListObjects(s.Context(), "lab/"+runName+"/") {
		testutil.RequireNoError(s, err)
		objects = append(objects, object)
	}
	return objects
}

func checkMarkerIsLast(t *testing.T, objects []client.Object, marker string) {
	var last client.Object
	for _, object := range objects {
		if object.Time.After(last.Time) {
			last = object
		}
	}
	checkContains(t, last.Name, "/"+marker)
}
