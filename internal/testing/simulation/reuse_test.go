//go:build long

package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// drawReuseProfile returns a chain that archives quickly, and loses power at the steps of reusing a file.
func drawReuseProfile(s *scheduler.Scheduler) profile {
	p := drawArchiveProfile(s)
	p.isLossy = s.DrawBool(0.3)
	p.favorsPowerLoss = true
	p.maxBlobBytes = pick[uint64](s, 2, 16) << 10
	p.maxHoldDuration = time.Second
	p.faults = append(slices.Repeat([]*fault{&reuseStepFault}, 4), &imitationFault)
	return p
}

func TestSeedsWithPowerLossAtEachStepOfReuse(t *testing.T) {
	expectedPaths := []string{"reuse: spare file checked", "log: a segment that imitates batches is not reused", "reuse: closed segment written"}
	for _, step := range reuseSteps {
		expectedPaths = append(expectedPaths, "fault at step: "+string(step)+": power loss of the chain")
	}
	runSeeds(t, drawReuseProfile, *seedCount/8, expectedPaths)
}

func TestWritesAreObservedIfAReaderOpensAReusedSegmentFirst(t *testing.T) {
	const directory = "/disk-0"
	log := cluster.EpochID{Number: 1}
	path := formatLogPath(directory, log) + "/0000000000000000-0000000000000001.log"
	s := &simulation{Scheduler: scheduler.New(0), counters: map[string]int{}}
	m := &machine{disks: memoryfilesystem.New(), directories: []string{directory}, overwrites: map[string]*overwrite{path: {}}, unnamedSegments: map[uint64]string{}}
	if err := errors.Join(m.disks.MakeDirectory(directory), m.disks.MakeDirectory(directory+"/logs"), m.disks.MakeDirectory(formatLogPath(directory, log)),
		filesystem.WriteFileAtomically(m.disks, path, make([]byte, 2*batch.Alignment))); err != nil {
		t.Fatal(err)
	}
	m.disks.Hook = func(operation memoryfilesystem.Operation, path string) error {
		return s.interceptOperation(m, operation, path)
	}
	s.NewProcess("server").Go(func() {
		fileSystem := s.createFileSystem(m)
		_, readErr := fileSystem.Open(path, 0)
		writer, err := fileSystem.Open(path, filesystem.Update)
		if err == nil {
			err = writer.WriteBuffers([][]byte{make([]byte, batch.Alignment)}, 0)
		}
		s.Stop(errors.Join(readErr, err))
	})
	if err := s.Run(); err != nil {
		t.Fatal(err)
	}
	for end, expectedValid := range map[uint64]bool{batch.Alignment: true, 2 * batch.Alignment: false} {
		if err := m.checkFragments(log, []protocol.Fragment{{Segment: 1, Range: rangeset.Range{End: end}}}); (err == nil) != expectedValid {
			t.Errorf("checkFragments up to offset %d = %v, expected is_valid=%t", end, err, expectedValid)
		}
	}
}
