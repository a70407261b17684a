package admin

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestUnsettledChainIsFound(t *testing.T) {
	for name, testCase := range map[string]struct {
		faults   []fault
		expected bool
	}{
		"healthy":                     {nil, false},
		"confirmed without a member":  {[]fault{stopServer("c")}, false},
		"no server answers":           {[]fault{stopServer("a"), stopServer("b"), stopServer("c")}, false},
		"a member has just stopped":   {[]fault{stopServer("c"), omitConfirmations}, true},
		"a member has just restarted": {[]fault{restartServer("c")}, true},
		"a copy is not checked yet":   {[]fault{func(s Snapshot) { s.Statuses["b"].MissingBytes = nil }}, true},
	} {
		snapshot := buildSnapshot()
		for _, apply := range testCase.faults {
			apply(snapshot)
		}
		if actual := snapshot.findUnsettledChain() != nil; actual != testCase.expected {
			t.Errorf("%s: is_unsettled = %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestGuardRetakesItsSnapshotDuringAnEpochChange(t *testing.T) {
	settled, changing := buildSnapshot(), buildSnapshot()
	failDisk("c")(settled)
	failDisk("c")(changing)
	commitEpoch(changing, nil, "a", "b", "c")
	// Only c has adopted the new epoch.
	changing.Statuses["a"], changing.Statuses["b"] = settled.Statuses["a"], settled.Statuses["b"]
	changing.Statuses["c"].MissingBytes = nil
	var planCount atomic.Int32
	m := settled.Map
	m.Spares = nil
	for index := range m.Chains[0].Servers {
		name := m.Chains[0].Servers[index].Name
		listener, err := platform.TCP{}.Listen("127.0.0.1:0")
		testutil.RequireNoError(t, err)
		defer listener.Close()
		answerStatus := servertest.Handler(func(request *transport.Request) {
			status := *settled.Statuses[name]
			if planCount.Load() == 0 {
				status = *changing.Statuses[name]
			}
			status.ClusterID = "test"
			request.ReplyJSON(status, nil)
		})
		server := transport.NewServer(platform.System{}, slog.New(slog.DiscardHandler))
		defer server.Close()
		go func() { _ = server.Serve(listener, nil, func(platform.Conn) transport.Session { return answerStatus }) }()
		m.Chains[0].Servers[index].Address = listener.(interface{ Addr() net.Addr }).Addr().String()
	}
	session, err := NewSession(client.Config{Endpoints: []string{m.Chains[0].Servers[0].Address}})
	testutil.RequireNoError(t, err)
	defer session.Close()
	_, _, err = session.planChange(t.Context(), m, Change{Plan: func(s Snapshot) (*Plan, error) {
		planCount.Add(1)
		return PlanDeclareDiskLost(s, "c", "1", false)
	}})
	if err != nil || planCount.Load() != 2 {
		t.Errorf("error = %v after %d plans, expected the second plan to succeed", err, planCount.Load())
	}
}
