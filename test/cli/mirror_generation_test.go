//go:build long

package cli

import (
	"context"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// observedStore calls beforePut before each upload.
type observedStore struct {
	objectstore.Store
	beforePut func()
}

func (s observedStore) Put(ctx context.Context, key string, content io.Reader) error {
	s.beforePut()
	return s.Store.Put(ctx, key, content)
}

func TestNewGenerationCoversWhatTheEarlierOneConfirmsDuringItsStart(t *testing.T) {
	t.Parallel()
	s, ctx := startMirroredCluster(t, 1), t.Context()
	s.appendMirrored(100)
	loadKeys := func(path string) repository.Keys {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		keys, err := repository.ParseKeys(content)
		testutil.RequireNoError(t, err)
		return keys
	}
	session, err := admin.NewSession(s.cluster.ClientConfig())
	testutil.RequireNoError(t, err)
	defer session.Close()
	m, err := session.FetchClusterMap(ctx)
	testutil.RequireNoError(t, err)
	var confirmed []protocol.ChainPosition
	store := observedStore{objectstore.NewDirectory(s.store), sync.OnceFunc(func() {
		s.appendMirrored(200)
		confirmed, err = agent.ConfirmStartPositions(ctx, agent.Config{Runtime: platform.System{}, Network: platform.TCP{}}, m)
		testutil.RequireNoError(t, err)
	})}
	keys := loadKeys(s.cluster.MirrorKeyFile())
	change, err := session.PrepareMirror(ctx, admin.MirrorRequest{
		Store: store, Keys: keys, EscrowKeys: loadKeys(s.cluster.MirrorEscrowKeyFile()), StartsGeneration: true, Timeout: time.Minute,
	}, false)
	testutil.RequireNoError(t, err)
	_, err = session.Apply(ctx, change)
	testutil.RequireNoError(t, err)

	roots, err := repository.ListRoots(ctx, store)
	testutil.RequireNoError(t, err)
	generation, err := repository.OpenLatest(ctx, store, keys, roots[0])
	testutil.RequireNoError(t, err)
	if actual, expected := generation.FindStartPosition(0), confirmed[0]; actual.Epoch.Number <= expected.Epoch.Number && actual.Bytes < expected.Bytes {
		t.Errorf("start position = %+v, expected at least %+v", actual, expected)
	}
	s.appendMirrored(300)
	s.checkBlobs()
}
