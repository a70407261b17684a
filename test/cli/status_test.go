//go:build long

package cli

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func (s *shell) getStatus() client.Status {
	s.Helper()
	return decodeJSON[client.Status](s, s.run("status", "--json"))
}

func TestStatusAndEpochsFollowFailures(t *testing.T) {
	s := newShell(t, startCluster(t, 1))
	receipt := s.appendBlob("ACGT", "status")
	chain := s.getStatus().Chains[0]
	head, middle, tail := chain.Members[0].Name, chain.Members[1].Name, chain.Members[2].Name
	checkContains(t, s.run("status"), "1 healthy", fmt.Sprintf("%s:head %s:middle %s:tail", head, middle, tail), "registry-0:voter")
	checkEqual(t, "intact replicas", strings.Count(s.run("verify"), "intact"), 3)

	waitForState := func(state string) {
		testutil.WaitUntilTrue(t, "the chain is "+state, func() bool { return strings.Contains(s.run("status"), "1 "+state) })
	}
	testutil.RequireNoError(t, s.cluster.Kill(head))
	waitForState("degraded")
	chain = s.getStatus().Chains[0]
	checkContains(t, s.run("status"), "not in the current epoch: "+head, "no response from "+head, chain.Reason)
	checkContains(t, s.run("epochs", "0"), head+":head", middle+":head", chain.Reason)
	epochs := decodeJSON[[]struct{ Reason string }](t, s.run("epochs", "0", "--json"))
	checkEqual(t, "reason of the latest epoch", epochs[chain.Epoch-1].Reason, chain.Reason)
	last := decodeJSON[[]struct{ Epoch uint64 }](t, s.run("epochs", "0", "--json", "--from", fmt.Sprint(chain.Epoch)))
	checkEqual(t, "first listed epoch", last[0].Epoch, chain.Epoch)
	s.newCommand("verify", "--timeout", "2s").requireFailure("unavailable", head)

	testutil.RequireNoError(t, s.cluster.Kill(middle))
	waitForState("read-only")
	checkContains(t, s.run("status"), tail+":only", "provisional", "chainstore admin")
	checkEqual(t, "content", s.run("read", receipt.File, "0", "4"), "ACGT")
	s.newCommand("append", "status", "--timeout", "1s").withInput("A").requireFailure("unavailable")

	s.cluster.Stop()
	s.newCommand("status", "--timeout", "1s").requireFailure("unavailable")
}

func TestAppendToHTTPPortReportsWrongProtocol(t *testing.T) {
	t.Parallel()
	// Like a server's HTTP port, it sends nothing until it has a whole request line.
	httpServer := httptest.NewUnstartedServer(http.NotFoundHandler())
	// The first refusal comes so late that the client has counted the server as silent.
	delayOnce := sync.OnceFunc(func() { time.Sleep(time.Second) })
	httpServer.Config.ConnState = func(net.Conn, http.ConnState) { delayOnce() }
	httpServer.Start()
	defer httpServer.Close()
	// The timeout exceeds commandTimeout, so only an early failure passes.
	newShell(t, nil).newCommand("append", "camera", "--endpoints", httpServer.Listener.Addr().String(), "--timeout", "1h").
		withInput("A").requireFailure("unavailable", "check the port")
}
