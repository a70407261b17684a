package datapath

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// damagedIndex is the byte of the blob that the tests damage on disk.
const damagedIndex = 5_000_000

// damageFixture is a chain that stores one blob of the largest size.
type damageFixture struct {
	cluster    *localcluster.Cluster
	projection *client.Projection
	store      *client.Client
	blob       []byte
	receipt    client.Receipt
}

func newDamageFixture(t *testing.T) *damageFixture {
	f := &damageFixture{cluster: startCluster(t, 1), blob: generateData(1, client.MaxBlobBytes)}
	f.store = clustertest.OpenClient(t, f.cluster.ClientConfig())
	f.receipt = appendBlob(t, f.store, "damage", f.blob)
	f.projection = getProjection(t, f.store)
	return f
}

// storedByte is the byte at damagedIndex in one file of a server.
type storedByte struct {
	path     string
	position int64
	value    byte
}

// findCopies searches a server's files for the bytes that precede damagedIndex.
func (f *damageFixture) findCopies(t *testing.T, server string) (copies []storedByte) {
	nodes := f.cluster.Nodes()
	pattern := f.blob[damagedIndex-32 : damagedIndex]
	directory := nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == server })].DataDirectories[0]
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // Directories and files that were just deleted have no content.
		if index := bytes.Index(content, pattern); index >= 0 && index+len(pattern) < len(content) {
			copies = append(copies, storedByte{path, int64(index + len(pattern)), content[index+len(pattern)]})
		}
		return nil
	}))
	return copies
}

func (f *damageFixture) isIntact(t *testing.T, server string) bool {
	copies := f.findCopies(t, server)
	return len(copies) == 1 && copies[0].value == f.blob[damagedIndex]
}

// damageMembers inverts the byte on each named server.
func (f *damageFixture) damageMembers(t *testing.T, names ...string) {
	var copies []storedByte
	for _, name := range names {
		copies = append(copies, f.findCopies(t, name)...)
	}
	if len(copies) != len(names) {
		t.Fatalf("copies on %v = %+v, expected one each", names, copies)
	}
	for _, stored := range copies {
		file, err := os.OpenFile(stored.path, os.O_WRONLY, 0)
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt([]byte{^f.blob[damagedIndex]}, stored.position)
		testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
}

// runCommand returns stdout, and an error with the code that stderr starts with.
func (f *damageFixture) runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	output, err := exec.Command(clustertest.BuildExecutable(t), append(arguments, "--endpoints", strings.Join(f.cluster.Endpoints(), ","))...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		words, message, _ := strings.Cut(string(exit.Stderr), ": ")
		err = &client.Error{Code: client.Code(strings.ReplaceAll(words, " ", "_")), Message: message}
	}
	return output, err
}

func (f *damageFixture) readOverHTTP(t *testing.T, offset, length int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.cluster.Nodes()[0].HTTPAddress+"/v1/files/"+f.receipt.File, nil)
	testutil.RequireNoError(t, err)
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusPartialContent {
		return io.ReadAll(response.Body)
	}
	refusal := &client.Error{}
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(refusal))
	return nil, refusal
}

// forEachRead runs test for three ranges around damagedIndex and for each interface.
func (f *damageFixture) forEachRead(t *testing.T, test func(t *testing.T, read func() ([]byte, error), expected []byte)) {
	for name, read := range map[string]func(t *testing.T, offset, length int64) ([]byte, error){
		"client": func(t *testing.T, offset, length int64) ([]byte, error) {
			return f.store.Read(t.Context(), f.receipt.File, offset, length)
		},
		"CLI": func(t *testing.T, offset, length int64) ([]byte, error) {
			return f.runCommand(t, "read", f.receipt.File, fmt.Sprint(offset), fmt.Sprint(length))
		},
		"HTTP": f.readOverHTTP,
	} {
		for start, length := range map[int64]int64{damagedIndex: 1, damagedIndex - 2000: 4096, 0: client.MaxBlobBytes} {
			t.Run(fmt.Sprintf("%s/%d bytes", name, length), func(t *testing.T) {
				test(t, func() ([]byte, error) { return read(t, f.receipt.Offset+start, length) }, f.blob[start:start+length])
			})
		}
	}
}

func TestDamageOnTailIsMaskedAndRepaired(t *testing.T) {
	f := newDamageFixture(t)
	tail := f.projection.Tail().Name
	f.forEachRead(t, func(t *testing.T, read func() ([]byte, error), expected []byte) {
		f.damageMembers(t, tail)
		if actual, err := read(); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read = %d bytes with %v, %v; expected %v", len(actual), client.ComputeChecksum(actual), err, client.ComputeChecksum(expected))
		}
		testutil.WaitUntilTrue(t, "the tail has repaired its copy", func() bool { return f.isIntact(t, tail) })
		testutil.RequireNoError(t, f.cluster.WaitUntilHealthy(t.Context()))
	})
}

func TestDamageOnEveryReplicaIsDataLost(t *testing.T) {
	f := newDamageFixture(t)
	f.damageMembers(t, f.projection.Members[0].Name, f.projection.Members[1].Name, f.projection.Members[2].Name)
	f.forEachRead(t, func(t *testing.T, read func() ([]byte, error), expected []byte) {
		actual, err := read()
		// HTTP aborts the connection if the failure follows the status line.
		if !errors.Is(err, client.ErrDataLost) && !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.HasPrefix(expected[:len(expected)-1], actual) {
			t.Errorf("read = %d bytes, %v; expected %q after only correct bytes", len(actual), err, client.ErrDataLost)
		}
	})
	checkRead(t, f.store, f.receipt.File, f.receipt.Offset, f.blob[:record.BlockBytes])
	_, err := f.runCommand(t, "verify")
	checkError(t, "verify", err, client.ErrDataLost)
}

func TestVerifyRepairsReplicasThatNoReadTouches(t *testing.T) {
	f := newDamageFixture(t)
	for _, damagedServers := range [][]string{{f.projection.Members[0].Name, f.projection.Members[1].Name}, nil} {
		f.damageMembers(t, damagedServers...)
		output, err := f.runCommand(t, "verify", "--json")
		testutil.RequireNoError(t, err)
		var results []client.VerifyResult
		if err := json.Unmarshal(output, &results); err != nil || len(results) != len(f.projection.Members) {
			t.Fatalf("output = %s, %v; expected one result per member", output, err)
		}
		for _, result := range results {
			isDamaged := slices.Contains(damagedServers, result.Server)
			if result.CheckedBytes < client.MaxBlobBytes || (result.DamagedBytes > 0) != isDamaged || !f.isIntact(t, result.Server) {
				t.Errorf("result = %+v, expected is_damaged=%t and an intact copy afterwards", result, isDamaged)
			}
		}
	}
}
