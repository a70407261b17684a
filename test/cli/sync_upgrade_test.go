//go:build long

package cli

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// oldServerNetwork gives each request of unknownType an unassigned type, so that a server answers as an earlier release does.
type oldServerNetwork struct {
	platform.TCP
	unknownType protocol.Type
}

func (n oldServerNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	conn, err := n.TCP.Dial(address, timeout)
	if err != nil {
		return nil, err
	}
	return oldServerConn{conn, n.unknownType}, nil
}

type oldServerConn struct {
	platform.Conn
	unknownType protocol.Type
}

func (c oldServerConn) WriteBuffers(buffers [][]byte) error {
	const magicAndVersion, unassignedType = "CS\x01", 0
	data := bytes.ReplaceAll(bytes.Join(buffers, nil), append([]byte(magicAndVersion), byte(c.unknownType)), append([]byte(magicAndVersion), unassignedType))
	return c.Conn.WriteBuffers([][]byte{data})
}

func TestRepeatedSyncNeedsNoCountOfCopies(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t, 1))
	s.writeFiles(map[string]string{"lane1/reads": "content", "lane1/done": "", "done": ""})
	store := clustertest.OpenClient(t, platform.Inject(s.cluster.ClientConfig(), platform.System{}, oldServerNetwork{unknownType: protocol.TypeCopies}))
	config := ingest.Config{
		Copier: &transfer.Copier{Client: store, StateDirectory: s.stateHome}, Directory: s.directory, Name: "run", OnResult: func(ingest.FileResult) {},
	}
	for index, isDryRun := range []bool{false, false, true} {
		if _, err := ingest.Sync(t.Context(), ingest.SyncConfig{Config: config, Marker: "done", IsDryRun: isDryRun, OnNotice: func(string) {}}); err != nil {
			t.Errorf("pass %d with is_dry_run=%t: %v", index, isDryRun, err)
		}
	}
}

func TestSyncNamesNothingUntilServersAnswerOccupancy(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t, 1))
	s.writeFiles(map[string]string{"run/reads": "content", "run/done": ""})
	store := clustertest.OpenClient(t, platform.Inject(s.cluster.ClientConfig(), platform.System{}, oldServerNetwork{unknownType: protocol.TypeOccupancy}))
	config := s.newIngestConfig("run", func(ingest.FileResult) {})
	config.Copier.Client = store
	for _, marker := range []string{"done", ""} {
		if _, err := ingest.Sync(t.Context(), ingest.SyncConfig{Config: config, Marker: marker}); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("error with marker=%q is %v, expected ErrUnavailable", marker, err)
		} else {
			checkContains(t, err.Error(), "upgrade the servers")
		}
	}
	checkEqual(t, "names", s.listNames("-r", "run"), "")
}
