//go:build long

package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/runlist"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

var (
	firstModelSeed = flag.Uint64("seed", 0, "first seed of TestNameHoldsOneRun")
	modelSeedCount = flag.Uint64("seeds", 60, "number of seeds of TestNameHoldsOneRun")
)

const (
	modelRunCount   = 3
	modelRoundCount = 6
	// unmarkedDirectory is the only tree that is stored without a marker, since nothing tells two of those apart.
	unmarkedDirectory = "unmarked"
)

// modelFiles maps the paths of a tree to their content.
type modelFiles map[string]string

func (f modelFiles) isSubsetOf(other modelFiles) bool {
	for path, content := range f {
		if otherContent, exists := other[path]; !exists || otherContent != content {
			return false
		}
	}
	return true
}

// runModel has several runs, which compete for one NAME. A seed determines the operations, but not how concurrent ones interleave.
type runModel struct {
	*shell
	name   string
	reader *client.Client
	// writers have an append token and a read-append token.
	writers []*client.Client

	// mutex guards the fields below, and makes each change of the filesystem one step.
	mutex sync.Mutex
	// parents has the directory whose subdirectory "run" is each run. files has its content.
	parents []string
	files   []modelFiles
	// states has every content that a run has had.
	states    []modelFiles
	stepCount int
}

// TestNameHoldsOneRun checks that NAME holds a subset of one state of one run, while runs are
// moved, linked, rewritten, interrupted and stored concurrently.
func TestNameHoldsOneRun(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Config{Chains: 2, RegistryNodes: 1, Secure: true}))
	var writers []*client.Client
	for _, role := range []access.Role{access.RoleAppend, access.RoleReadAppend} {
		config := s.cluster.ClientConfig()
		config.Token = s.issueToken(role, "lab")
		writer := clustertest.OpenClient(t, config)
		writers = append(writers, writer)
	}
	reader := s.connect()
	listCounts := map[int]int{}
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &runModel{shell: newShell(t, s.cluster), name: fmt.Sprint("lab/", seed), reader: reader, writers: writers}
			m.useMemoryDirectory() // Each pass syncs the filesystem of its run.
			listCounts[m.runSeed(rand.New(rand.NewPCG(seed, 0)))]++
		})
	}
	t.Logf("seeds by their number of lists: %v", listCounts)
}

// runSeed returns the number of lists that NAME has got.
func (m *runModel) runSeed(random *rand.Rand) int {
	m.writeFiles(map[string]string{unmarkedDirectory + "/config": "equal", unmarkedDirectory + "/own": "unmarked"})
	m.states = []modelFiles{{"config": "equal", "own": "unmarked"}}
	for index := range modelRunCount {
		m.parents = append(m.parents, fmt.Sprint("slot-", index))
		m.files = append(m.files, modelFiles{})
		m.setFile(index, "config", "equal")
		m.setFile(index, fmt.Sprint("data/", random.IntN(2)), fmt.Sprint("run ", index))
		m.setFile(index, "done", "")
	}
	for range modelRoundCount {
		var passes sync.WaitGroup
		for range 1 + random.IntN(3) {
			passRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			passes.Go(func() { m.runPass(passRandom) })
		}
		for range random.IntN(3) {
			m.changeFilesystem(random)
		}
		passes.Wait()
		m.checkInvariants()
		m.changeFilesystem(random)
	}
	return m.checkCompletion()
}

// setFile replaces a file in one step.
func (m *runModel) setFile(index int, path, content string) {
	target := filepath.Join(m.parents[index], "run", path)
	m.writeFiles(map[string]string{"next": content})
	testutil.RequireNoError(m, os.MkdirAll(filepath.Dir(m.resolvePath(target)), 0o777))
	m.renameFile("next", target)
	m.files[index][path] = content
	m.states = append(m.states, maps.Clone(m.files[index]))
}

func (m *runModel) changeFilesystem(random *rand.Rand) {
	index, otherIndex, choice, pathDraw := random.IntN(modelRunCount), random.IntN(modelRunCount), random.IntN(12), random.IntN(1000)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stepCount++
	paths := slices.Sorted(maps.Keys(m.files[index]))
	path := paths[pathDraw%len(paths)]
	switch {
	case choice < 4:
		m.setFile(index, fmt.Sprint("late/", m.stepCount), fmt.Sprint("run ", index))
	case choice < 5:
		m.setFile(index, "done-later", "")
	case choice < 7:
		m.setFile(index, path, m.files[index][path])
	case choice < 8:
		m.setFile(index, path, fmt.Sprint("run ", index, " step ", m.stepCount))
	case choice < 9 && len(paths) > 1:
		testutil.RequireNoError(m, os.Remove(m.resolvePath(filepath.Join(m.parents[index], "run", path))))
		delete(m.files[index], path)
		m.states = append(m.states, maps.Clone(m.files[index]))
	default:
		// The run leaves its path, which then has another run, or a link to any run.
		oldParent := m.parents[index]
		m.parents[index] = fmt.Sprint("moved-", m.stepCount)
		m.renameFile(oldParent, m.parents[index])
		if choice == 11 && otherIndex != index {
			m.renameFile(m.parents[otherIndex], oldParent)
			m.createLink(oldParent, m.parents[otherIndex])
			m.parents[otherIndex] = oldParent
		} else {
			m.createLink(m.parents[otherIndex], oldParent)
		}
	}
}

// runPass runs sync once. When that has read some bytes or stored some files, it changes the filesystem or interrupts it.
func (m *runModel) runPass(random *rand.Rand) {
	ctx, cancel := context.WithCancel(m.Context())
	defer cancel()
	copier := &transfer.Copier{Client: m.writers[random.IntN(2)], StateDirectory: filepath.Join(m.stateHome, fmt.Sprint(random.IntN(4)/3))}
	config := ingest.SyncConfig{Marker: []string{"done", "done", "done*", "done-later"}[random.IntN(4)], Merges: random.IntN(8) == 0}
	config.Config = ingest.Config{Copier: copier, Name: m.name, Directory: m.resolvePath(fmt.Sprint("slot-", random.IntN(modelRunCount), "/run"))}
	if random.IntN(20) == 0 {
		config.Marker = ""
		config.Directory = m.resolvePath(unmarkedDirectory)
	}
	var remainingEvents atomic.Int64
	remainingEvents.Store(random.Int64N(14))
	countEvent := func() {
		switch {
		case remainingEvents.Add(-1) != 0:
		case random.IntN(2) == 0:
			cancel()
		default:
			m.changeFilesystem(random)
		}
	}
	copier.Progress = progressFunc(countEvent)
	confirmed := map[string]client.SHA256{}
	config.OnResult = func(result ingest.FileResult) {
		if result.Status == ingest.StatusStored || result.Status == ingest.StatusEqual {
			confirmed[result.Path] = result.SHA256
		}
		countEvent()
	}
	if _, err := ingest.Sync(ctx, config); err != nil {
		return
	}
	// A pass that succeeds has stored a whole state.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.findState(confirmed) == nil {
		m.Errorf("a successful pass has confirmed %v, which is no state of a run", confirmed)
	}
}

// findState returns the state that has exactly the files in digests, or nil.
func (m *runModel) findState(digests map[string]client.SHA256) modelFiles {
	for _, state := range m.states {
		if maps.EqualFunc(state, digests, func(content string, digest client.SHA256) bool { return sha256.Sum256([]byte(content)) == digest }) {
			return state
		}
	}
	return nil
}

func (m *runModel) readObject(path string) (content string, err error) {
	var output strings.Builder
	_, err = (&transfer.Copier{Client: m.reader}).GetStream(m.Context(), m.name+"/"+path, &output)
	return output.String(), err
}

// readLists returns the state of each list.
func (m *runModel) readLists() (lists []modelFiles) {
	for {
		encoded, err := m.readObject(runlist.FormatName(len(lists)))
		if errors.Is(err, client.ErrNotFound) {
			return lists
		}
		testutil.RequireNoError(m, err)
		state := m.states[0]
		if encoded != runlist.WithoutMarker {
			digests := map[string]client.SHA256{}
			testutil.RequireNoError(m, runlist.Decode(strings.NewReader(encoded), func(file runlist.File) { digests[file.Path] = file.SHA256 }))
			state = m.findState(digests)
		}
		if state == nil {
			m.Fatalf("list %d is %q, which is no state of a run", len(lists), encoded)
		}
		lists = append(lists, state)
	}
}

// checkInvariants reads the lists last, because a write of an interrupted pass may still arrive.
func (m *runModel) checkInvariants() (stored modelFiles, lists []modelFiles) {
	stored = modelFiles{}
	for object, err := range transfer.ListTree(m.Context(), m.reader, m.name+"/") {
		testutil.RequireNoError(m, err)
		path := strings.TrimPrefix(object.Name, m.name+"/")
		stored[path], err = m.readObject(path)
		testutil.RequireNoError(m, err)
	}
	if !slices.ContainsFunc(m.states, stored.isSubsetOf) {
		m.Fatalf("NAME holds %v, which is no subset of a state of one run", stored)
	}
	lists = m.readLists()
	for index := 1; index < len(lists); index++ {
		if !lists[index-1].isSubsetOf(lists[index]) {
			m.Fatalf("list %d is %v, expected a superset of %v", index, lists[index], lists[index-1])
		}
	}
	if len(stored) > 0 && (len(lists) == 0 || !stored.isSubsetOf(lists[len(lists)-1])) {
		m.Fatalf("NAME holds %v, expected a subset of the last of %v", stored, lists)
	}
	return stored, lists
}

// checkCompletion finishes the listed run from a new copy, with an append token and no state. It returns the number of lists.
func (m *runModel) checkCompletion() int {
	for attempt := 0; ; attempt++ {
		_, lists := m.checkInvariants()
		if len(lists) == 0 {
			return 0
		}
		expected, directory := lists[len(lists)-1], fmt.Sprint("copy-", attempt)
		for path, content := range expected {
			m.writeFiles(map[string]string{directory + "/" + path: content})
		}
		copier := &transfer.Copier{Client: m.writers[0], StateDirectory: m.TempDir()}
		config := ingest.SyncConfig{Config: ingest.Config{Copier: copier, Name: m.name, Directory: m.resolvePath(directory), OnResult: func(ingest.FileResult) {}}}
		if _, isUnmarked := expected["own"]; !isUnmarked {
			config.Marker = "done*"
		}
		_, err := ingest.Sync(m.Context(), config)
		stored, laterLists := m.checkInvariants()
		if len(laterLists) > len(lists) {
			continue // The list of an interrupted pass has arrived.
		}
		if err != nil || !maps.Equal(stored, expected) {
			m.Fatalf("sync of the listed run: err=%v stored=%v, expected %v", err, stored, expected)
		}
		return len(lists)
	}
}
