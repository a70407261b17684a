package cli

import (
	"bytes"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// oldServerNetwork gives each request of TypeCopies an unassigned type, so that a server answers as 785233b does.
type oldServerNetwork struct{ platform.TCP }

func (n oldServerNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	conn, err := n.TCP.Dial(address, timeout)
	if err != nil {
		return nil, err
	}
	return oldServerConn{conn}, nil
}

type oldServerConn struct{ platform.Conn }

func (c oldServerConn) WriteBuffers(buffers [][]byte) error {
	const magicAndVersion, unassignedType = "CS\x01", 0
	data := bytes.ReplaceAll(bytes.Join(buffers, nil), append([]byte(magicAndVersion), byte(protocol.TypeCopies)), append([]byte(magicAndVersion), unassignedType))
	return c.Conn.WriteBuffers([][]byte{data})
}

func TestRepeatedSyncNeedsNoCountOfCopies(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t, 1))
	s.writeFiles(map[string]string{"lane1/reads": "content", "lane1/done": "", "done": ""})
	store, err := client.New(platform.Inject(s.cluster.ClientConfig(), platform.System{}, oldServerNetwork{}))
	testutil.RequireNoError(t, err)
	defer store.Close()
	config := ingest.Config{
		Copier: &transfer.Copier{Client: store, StateDirectory: s.stateHome}, Directory: s.directory, Name: "run", OnResult: func(ingest.FileResult) {},
	}
	for index, isDryRun := range []bool{false, false, true} {
		if _, err := ingest.Sync(t.Context(), ingest.SyncConfig{Config: config, Marker: "done", IsDryRun: isDryRun, OnNotice: func(string) {}}); err != nil {
			t.Errorf("pass %d with is_dry_run=%t: %v", index, isDryRun, err)
		}
	}
}
