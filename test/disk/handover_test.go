//go:build linux && long

package disk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// namedStore is one interface for objects and keyed appends. A receipt is its file and offset.
type namedStore struct {
	putObject   func(name, content string) error
	getObject   func(name string) (string, error)
	appendKeyed func(key, content string) (receipt client.Receipt, err error)
}

func newGoStore(t *testing.T, store *client.Client) namedStore {
	return namedStore{
		putObject: func(name, content string) error {
			_, err := store.PutObject(t.Context(), name, strings.NewReader(content))
			return err
		},
		getObject: func(name string) (string, error) {
			reader, err := store.OpenObject(t.Context(), name)
			if err != nil {
				return "", err
			}
			var content strings.Builder
			err = reader.WriteRange(t.Context(), &content, 0, reader.Size)
			return content.String(), err
		},
		appendKeyed: func(key, content string) (client.Receipt, error) {
			return store.Append(t.Context(), "keyed", []byte(content), client.WithIdempotencyKey(key))
		},
	}
}

// runCommand returns the standard output. A failure has the standard error as its text.
func (f *fixture) runCommand(input string, arguments ...string) (string, error) {
	command := exec.CommandContext(f.t.Context(), clustertest.BuildExecutable(f.t), arguments...)
	command.Env = append(os.Environ(), "CHAINSTORE_ENDPOINTS="+strings.Join(f.Endpoints(), ","))
	command.Stdin = strings.NewReader(input)
	output, err := command.Output()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%w: %s", err, exit.Stderr)
	}
	return string(output), err
}

func decodeReceipt(text string, err error) (receipt client.Receipt, _ error) {
	if err != nil {
		return receipt, err
	}
	return receipt, json.Unmarshal([]byte(text), &receipt)
}

func newCommandStore(f *fixture) namedStore {
	return namedStore{
		putObject: func(name, content string) error {
			_, err := f.runCommand(content, "put", "-", name, "--assume-complete")
			return err
		},
		getObject: func(name string) (string, error) { return f.runCommand("", "get", name, "-") },
		appendKeyed: func(key, content string) (client.Receipt, error) {
			return decodeReceipt(f.runCommand(content, "append", "keyed", "--idempotency-key", key, "--json"))
		},
	}
}

func newHTTPStore(t *testing.T, address string) namedStore {
	send := func(method, path, key, content string) (string, error) {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+"/v1/"+path, strings.NewReader(content))
		testutil.RequireNoError(t, err)
		if key != "" {
			request.Header.Set("Idempotency-Key", key)
		}
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode >= http.StatusBadRequest {
			err = fmt.Errorf("%s: %s", response.Status, body)
		}
		return string(body), err
	}
	return namedStore{
		putObject: func(name, content string) error {
			_, err := send(http.MethodPut, "objects/"+name, "", content)
			return err
		},
		getObject: func(name string) (string, error) { return send(http.MethodGet, "objects/"+name, "", "") },
		appendKeyed: func(key, content string) (client.Receipt, error) {
			return decodeReceipt(send(http.MethodPost, "append/keyed", key, content))
		},
	}
}

// namedRecords remembers the receipt of each name, which is both an object and a key.
type namedRecords map[string]client.Receipt

// generateContent makes every other object too large to be inline.
func generateContent(name string) string {
	return strings.Repeat(name, 1+int(name[len(name)-1]%2)*10_000)
}

func (r namedRecords) store(t *testing.T, s namedStore, directory string) {
	t.Helper()
	for number := range 4 {
		name := fmt.Sprint("named/", directory, "/", number)
		testutil.RequireNoError(t, s.putObject(name, generateContent(name)))
		var err error
		r[name], err = s.appendKeyed(name, name)
		testutil.RequireNoError(t, err)
	}
}

func (r namedRecords) check(t *testing.T, s namedStore) {
	t.Helper()
	expectFailure := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(strings.ReplaceAll(err.Error(), "_", " "), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	for name, expected := range r {
		if actual, err := s.getObject(name); err != nil || actual != generateContent(name) {
			t.Errorf("object %q has %d bytes, %v; expected its content", name, len(actual), err)
		}
		testutil.RequireNoError(t, s.putObject(name, generateContent(name)))
		expectFailure(s.putObject(name, "other"), "written")
		if actual, err := s.appendKeyed(name, name); err != nil || actual.File != expected.File || actual.Offset != expected.Offset {
			t.Errorf("receipt of key %q = %+v, %v; expected %+v", name, actual, err, expected)
		}
		_, err := s.appendKeyed(name, "other")
		expectFailure(err, "invalid argument")
	}
	_, err := s.getObject("named/absent")
	expectFailure(err, "not found")
}

func (r namedRecords) checkListing(t *testing.T, store *client.Client) {
	t.Helper()
	var actual []string
	for object, err := range store.ListObjects(t.Context(), "named/") {
		testutil.RequireNoError(t, err)
		actual = append(actual, object.Name)
	}
	if expected := slices.Sorted(maps.Keys(r)); !slices.Equal(actual, expected) {
		t.Errorf("listing = %q, expected %q", actual, expected)
	}
}

func (f *fixture) waitForStatusText(expected string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "status says "+expected, func() error {
		if output, _ := f.runCommand("", "status"); !strings.Contains(output, expected) { // It fails for a critical problem.
			return errors.New(output)
		}
		return nil
	})
}

func TestNamesAndKeysLeaveAFullChain(t *testing.T) {
	runOnFileSystems(t, []string{"tmpfs", "ext4"}, func(t *testing.T, kind string) {
		f := startFixture(t, kind, cluster.ReplicaCount, localcluster.Config{Chains: 1, Disks: 1, Spares: cluster.ReplicaCount})
		// These clients keep the first cluster map until a server refers them on.
		staleWriter, staleLister := clustertest.OpenClient(t, f.ClientConfig()), clustertest.OpenClient(t, f.ClientConfig())
		stores := map[string]namedStore{"go": newGoStore(t, staleWriter), "cli": newCommandStore(f), "http": newHTTPStore(t, f.Nodes()[0].HTTPAddress)}
		records := namedRecords{}
		records.store(t, stores["go"], "old")
		records.checkListing(t, staleLister)

		for _, mount := range f.mounts {
			f.fillDisk(mount)
		}
		f.waitForStatusText("no other chain has enough space")
		testutil.WaitUntil(t, "the chain refuses even a small object", func() error {
			name := fmt.Sprint("refused/", rand.Uint64())
			if _, err := f.store.PutObject(t.Context(), name, bytes.NewReader(nil)); !errors.Is(err, client.ErrNoSpace) {
				return fmt.Errorf("error = %w", err)
			}
			return nil
		})

		t.Log("The first write after add-chain waits for the handover.")
		_, err := f.runCommand("", "admin", "add-chain", "server-3", "server-4", "server-5")
		testutil.RequireNoError(t, err)
		for _, name := range []string{"go", "cli", "http"} {
			records.store(t, stores[name], name)
		}
		for _, store := range stores {
			records.check(t, store)
		}
		records.checkListing(t, staleLister)
		f.waitForStatusText("other chains take its share")

		t.Log("A client of an earlier release still gets the map, for its other requests.")
		var topology protocol.TopologyResponse
		older := transport.NewClient(platform.System{}, platform.TCP{}, f.Endpoints()[0], "")
		defer older.Disconnect()
		testutil.RequireNoError(t, older.CallJSON(t.Context(), protocol.TypeTopology, protocol.TopologyRequest{}, &topology, testutil.WaitTimeout))
		if topology.Map == nil {
			t.Error("the response has no cluster map")
		}

		t.Log("An absence needs the earlier owner, and one of its servers is enough.")
		for _, server := range f.Nodes()[:cluster.ReplicaCount] {
			testutil.RequireNoError(t, f.Kill(server.Name))
		}
		config := f.ClientConfig()
		config.Timeout = time.Second
		shortTimeout, err := client.New(config)
		testutil.RequireNoError(t, err)
		defer shortTimeout.Close()
		isolated := newGoStore(t, shortTimeout)
		_, getError := isolated.getObject("named/old/0")
		_, appendError := isolated.appendKeyed("named/old/0", "named/old/0")
		for _, err := range []error{getError, appendError, isolated.putObject("named/old/0", "other")} {
			if !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("error = %v without the earlier owner, expected unavailable", err)
			}
		}
		testutil.RequireNoError(t, f.Restart("server-1"))
		records.store(t, stores["go"], "later")
		f.restartChain()
		records.check(t, stores["go"])
		records.checkListing(t, staleLister)
	})
}

func TestWritersSeeNoErrorWhileTheirChainFills(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "tmpfs", cluster.ReplicaCount, localcluster.Config{Chains: 2, Disks: 1})
	for _, mount := range f.mounts {
		consumeSpace(t, mount, 32<<20)
	}
	store, content := newGoStore(t, f.store), strings.Repeat("x", 32<<10)
	var isHandedOver atomic.Bool
	var writers errgroup.Group
	for writer := range 4 {
		writers.Go(func() (err error) {
			for number := 0; err == nil && !isHandedOver.Load(); number++ {
				name := fmt.Sprint("named/", writer, "-", number)
				_, err = store.appendKeyed(name, content)
				err = errors.Join(err, store.putObject(name, content))
			}
			return err
		})
	}
	t.Cleanup(func() { _ = writers.Wait() }) // The test's context has ended their calls.
	f.waitForStatusText("other chains take its share")
	isHandedOver.Store(true)
	testutil.RequireNoError(t, writers.Wait())
}
