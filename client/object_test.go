package client

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// generateBytes returns pseudorandom data whose seed is its size.
func generateBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(sizeBytes), byte(sizeBytes >> 8), byte(sizeBytes >> 16)}).Read(data)
	return data
}

func readObjectRange(t *testing.T, c *Client, name string, offset, length int) ([]byte, error) {
	reader, err := c.OpenObject(t.Context(), name)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = reader.WriteRange(t.Context(), &output, int64(offset), int64(length))
	return output.Bytes(), err
}

func TestInlineObjectOnFullOwnerUsesAnotherChain(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		m.chains[m.clusterMap.SlotOwner(cluster.ComputeSlot([]byte("run/a")))].isFull = true
		expected := generateBytes(20_000)
		_, err := c.PutObject(t.Context(), "run/a", bytes.NewReader(expected))
		m.requireSuccess(err)
		if actual, err := readObjectRange(t, c, "run/a", 0, len(expected)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read %d bytes, %v; expected the %d that were stored", len(actual), err, len(expected))
		}
	})
}

func TestLargeObjectSpreadsAndIsNotUploadedTwice(t *testing.T) {
	content := generateBytes(5 * MaxBlobBytes)
	runMock(t, 4, func(m *mockCluster, c *Client) {
		c.uploads.window.SizeBytes = defaultBufferBytes // As after an earlier upload on a fast link.
		for range 2 {
			_, err := c.PutObject(t.Context(), "run/a", bytes.NewReader(content))
			m.requireSuccess(err)
		}
		_, err := readObjectRange(t, c, "run/a", MaxBlobBytes-5, 10)
		m.requireSuccess(err)
		var writeCount, readBytes int
		for id, chain := range m.chains {
			writeCount, readBytes = writeCount+len(chain.writes), readBytes+int(chain.readBytes)
			if len(chain.writes) == 0 {
				t.Errorf("chain %d got no blob", id)
			}
		}
		if writeCount != 6 || readBytes > 1000 {
			t.Errorf("writes=%d read_bytes=%d, expected 5 blobs, 1 manifest and under 1000 bytes", writeCount, readBytes)
		}
	})
}

// A new client starts with small blobs, so only their total size is fixed.
func TestFirstLargeObjectSpreadsAndIsNotUploadedTwice(t *testing.T) {
	const maxManifestBytes = 4096
	content := generateBytes(5 * MaxBlobBytes)
	runMock(t, 4, func(m *mockCluster, c *Client) {
		for range 2 {
			_, err := c.PutObject(t.Context(), "run/a", bytes.NewReader(content))
			m.requireSuccess(err)
		}
		var writtenBytes int
		for id, chain := range m.chains {
			for _, write := range chain.writes {
				writtenBytes += int(write.Length)
			}
			if len(chain.writes) == 0 {
				t.Errorf("chain %d got no blob", id)
			}
		}
		if writtenBytes < len(content) || writtenBytes > len(content)+maxManifestBytes {
			t.Errorf("written_bytes=%d, expected %d and one manifest", writtenBytes, len(content))
		}
	})
}

type readerFunc func(data []byte) (int, error)

func (f readerFunc) Read(data []byte) (int, error) { return f(data) }

func TestObjectFromSlowSourceSpreads(t *testing.T) {
	content := generateBytes(MaxBlobBytes)
	runMock(t, 3, func(m *mockCluster, c *Client) {
		source := bytes.NewReader(content)
		_, err := c.PutObject(t.Context(), "run/a", readerFunc(func(data []byte) (int, error) {
			platform.Sleep(m.process, time.Second)
			return source.Read(data)
		}), BufferBytes(1<<20))
		m.requireSuccess(err)
		for id, chain := range m.chains {
			if actual := len(chain.writes); actual < 4 {
				t.Errorf("chain %d got %d of 32 blobs, expected at least 4", id, actual)
			}
		}
	})
}

func TestFailedSourceCreatesNoObject(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		for _, sizeBytes := range []int{0, 100, 3 << 20} {
			source := io.MultiReader(bytes.NewReader(generateBytes(sizeBytes)), iotest.ErrReader(io.ErrUnexpectedEOF))
			if _, err := c.PutObject(t.Context(), "run/a", source, BufferBytes(1<<20)); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("size=%d: error = %v, expected the source's", sizeBytes, err)
			}
			_, err := c.PutObject(t.Context(), "run/a", bytes.NewReader(generateBytes(sizeBytes)), ExpectChecksum(1))
			expectCode(t, err, ErrChecksumMismatch)
			_, err = c.StatObject(t.Context(), "run/a")
			expectCode(t, err, ErrNotFound)
		}
	})
}

func TestWholeReadWithholdsEndOfWrongContent(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		content := generateBytes(1 << 20)
		_, err := c.PutObject(t.Context(), "run/a", bytes.NewReader(content), BufferBytes(1<<20))
		m.requireSuccess(err)
		m.chains[0].payloads[0][7] ^= 1
		actual, err := readObjectRange(t, c, "run/a", 0, len(content))
		expectCode(t, err, ErrChecksumMismatch)
		if len(actual) == len(content) {
			t.Errorf("all %d bytes were written, expected fewer", len(actual))
		}
	})
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestReadAheadIsBounded(t *testing.T) {
	content := generateBytes(MaxBlobBytes)
	runMock(t, 1, func(m *mockCluster, c *Client) {
		receipt, err := c.Append(t.Context(), "camera", content)
		m.requireSuccess(err)
		err = c.ReadTo(t.Context(), writerFunc(func([]byte) (int, error) { return 0, io.ErrClosedPipe }), receipt.File, 0, receipt.Length)
		platform.Sleep(m.process, time.Second)
		if actual := m.chains[0].readBytes; !errors.Is(err, io.ErrClosedPipe) || actual > 1<<20 {
			t.Errorf("abandoned read fetched %d bytes with error %v, expected at most 1 MiB and the writer's error", actual, err)
		}

		m.chains[0].readBytes = 0
		var actual []byte
		m.requireSuccess(c.ReadTo(t.Context(), writerFunc(func(data []byte) (int, error) {
			platform.Sleep(m.process, time.Second)
			if held := int(m.chains[0].readBytes) - len(actual); held > 2<<20 {
				t.Errorf("%d bytes are buffered, expected at most 2 MiB", held)
			}
			actual = append(actual, data...)
			return len(data), nil
		}), receipt.File, 0, receipt.Length, BufferBytes(2<<20)))
		if !bytes.Equal(actual, content) {
			t.Errorf("read %d bytes that differ from the blob", len(actual))
		}
	})
}

func TestStatusPrefersAReporterThatReachesTheRegistry(t *testing.T) {
	for connectedIndex := range 3 {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			for _, server := range m.chains[0].servers {
				server.registryRole = "unreachable"
			}
			m.chains[0].servers[connectedIndex].registryRole = "voter"
			if status, err := c.Status(t.Context()); err != nil || status.Registry[0].Role != "voter" {
				t.Errorf("connected_index=%d: registry = %+v, %v; expected a voter", connectedIndex, status.Registry, err)
			}
		})
	}
}

func TestStatusWithSilentServers(t *testing.T) {
	runMock(t, 20, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		m.changeEpoch(1, 0, 1)
		m.chains[0].servers[1].host.PowerOff()
		m.chains[1].servers[2].kill()
		start := m.scheduler.Now()
		status, err := c.Status(t.Context())
		m.requireSuccess(err)
		if elapsed := m.scheduler.Now() - start; elapsed > time.Second {
			t.Errorf("Status took %v, expected at most 1s", elapsed)
		}
		if len(status.Servers) != 58 || len(status.Registry) != 1 || !slices.Equal(status.Unreachable, []string{"server-1", "server-5"}) {
			t.Errorf("servers=%d registry=%v unreachable=%v", len(status.Servers), status.Registry, status.Unreachable)
		}
		if stalled, degraded := status.Chains[0], status.Chains[1]; stalled.Writable || !degraded.Writable || degraded.Epoch != 2 || degraded.Members[1].Role != "tail" {
			t.Errorf("chains = %+v and %+v, expected only the second to be writable", stalled, degraded)
		}
	})
}

// A client needs about 2 ms of processor time for each TLS handshake.
func TestStatusOfLargeFleet(t *testing.T) {
	runMock(t, 333, func(m *mockCluster, c *Client) {
		var idleTime time.Time
		for _, chain := range m.chains {
			chain.intercept = func(protocol.Type) error {
				process := chain.servers[0].process
				idleTime = laterTime(idleTime, process.Now()).Add(2 * time.Millisecond)
				platform.Sleep(process, idleTime.Sub(process.Now()))
				return nil
			}
		}
		status, err := c.Status(t.Context())
		m.requireSuccess(err)
		if actual := len(status.Unreachable); actual != 0 {
			t.Errorf("%d of 999 servers are unreachable, expected 0", actual)
		}
	})
}

func TestProvisionalSealNamesCommands(t *testing.T) {
	projection := cluster.NewProjection(cluster.Configuration{
		Epoch: 2, Members: []cluster.Member{{Name: "a"}}, Seals: []cluster.Seal{{Epoch: 1, PendingMembers: []string{"b", "c"}}},
	})
	disks := []protocol.DiskStatus{{ID: "disk-1", State: protocol.DiskHealthy}, {ID: "disk-2", State: protocol.DiskMissing}}
	actual := summarizeChain(&cluster.Chain{}, projection, map[string]*ServerStatus{"c": {Disks: disks}}).ProvisionalSeals[0].Commands
	expected := []string{"chainstore admin declare-lost server b --accept-data-loss", "chainstore admin declare-lost disk c disk-2 --accept-data-loss"}
	if !slices.Equal(actual, expected) {
		t.Errorf("commands = %q, expected %q", actual, expected)
	}
}

func TestFailedRestoreReportsItsCause(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		_, err := c.PutObject(t.Context(), "name", strings.NewReader("content"))
		m.requireSuccess(err)
		const expected = "no space on any disk"
		m.chains[0].intercept = func(requestType protocol.Type) error {
			return map[protocol.Type]error{
				protocol.TypeRead:    protocol.Errorf(ErrDataLost, "damaged on every server"),
				protocol.TypeCompare: protocol.Errorf(ErrUnavailable, expected),
			}[requestType]
		}
		_, err = c.PutObject(t.Context(), "name", strings.NewReader("content"))
		if !errors.Is(err, ErrDataLost) || errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected data_lost with the cause %q", err, expected)
		}
	})
}

func TestMalformedIndexBlobIsDataLoss(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		builder := manifest.Builder{Layout: smallLayout, StoreIndex: func(data []byte) (manifest.BlobPointer, error) {
			return m.appendObjectBlob(c, "name", make([]byte, len(data)))
		}}
		for range smallLayout.IndexPointers {
			pointer, err := m.appendObjectBlob(c, "name", []byte("x"))
			m.requireSuccess(err)
			m.requireSuccess(builder.Add(pointer))
		}
		root, err := builder.Finish()
		m.requireSuccess(err)
		stored := &manifest.Manifest{Summary: manifest.Summary{Size: uint64(smallLayout.IndexPointers)}, Root: root}
		m.storeManifest(c, "name", stored.Append(nil), stored.Encode())
		if _, err := readObjectRange(t, c, "name", 0, 1); !errors.Is(err, ErrDataLost) {
			t.Errorf("error = %v, expected data_lost", err)
		}
	})
}
