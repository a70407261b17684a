package simulation

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// This file recognizes the steps of writing and reading packs in a server's filesystem operations.
// Each is announced before its operation, so a fault can precede any step and follow any other.

// activity is the reason for which a server writes a pack.
type activity string

const (
	activityArchiving activity = "archiving"
	// activityTransfer writes a pack whose batches are not on the server.
	activityTransfer activity = "transfer"
	// activityRebuild writes a pack again from a local segment.
	activityRebuild activity = "rebuild"
)

// The steps of an activity, in order.
const (
	stepCreate        = "create"
	stepWrite         = "write"
	stepSync          = "sync"
	stepReadBack      = "read back"
	stepRename        = "rename"
	stepSyncDirectory = "sync directory"
	stepRecord        = "record in the catalog"
	stepDelete        = "delete the previous copy"
)

// Steps outside an activity.
const (
	eventPackRead       event = "pack read"
	eventPackRecovered  event = "pack read during recovery"
	eventPackPatched    event = "pack patched"
	eventSegmentEvicted event = "segment written to an archive disk"
	eventIndexWritten   event = "index written"
	eventIdentityRaised event = "identity written"
)

var (
	packSteps = []string{stepCreate, stepWrite, stepSync, stepReadBack, stepRename, stepSyncDirectory, stepRecord, stepDelete}
	// temporaryPackSteps are the operations on a pack that has no final name yet.
	temporaryPackSteps = map[memoryfilesystem.Operation]string{
		memoryfilesystem.OperationCreate: stepCreate, memoryfilesystem.OperationWrite: stepWrite,
		memoryfilesystem.OperationSync: stepSync, memoryfilesystem.OperationRead: stepReadBack,
	}
)

func formatStep(a activity, step string) event { return event(string(a) + ": " + step) }

// archiveProgress is what a machine's filesystem operations show of its packs.
type archiveProgress struct {
	// activities holds the latest one for each pack, and finished the packs that the machine ever had.
	activities map[packStart]activity
	finished   map[packStart]bool
	// lastPack is the path of the pack that was renamed last, and nextStep the step that it awaits, if any.
	lastPack, nextStep string
	// operation and path are those of the latest step.
	operation memoryfilesystem.Operation
	path      string
}

// observeStep announces the step that operation starts, if any.
func (s *simulation) observeStep(m *machine, operation memoryfilesystem.Operation, path string) {
	events := []event{s.classifyReuseStep(m, operation, path)}
	if len(m.archiveDirectories) > 0 {
		events = append(events, cmp.Or(m.advanceActivity(operation, path), m.classifyOtherStep(operation, path)))
	}
	for _, e := range events {
		if e == "" {
			continue
		}
		s.counters["step: "+string(e)]++
		m.progress.operation = operation
		m.progress.path = path
		s.notifyEvent(e, m)
	}
}

func (m *machine) advanceActivity(operation memoryfilesystem.Operation, path string) event {
	p := &m.progress
	class := classifyFile(path)
	advance := func(next string) event {
		current := p.nextStep
		p.nextStep = next
		return formatStep(p.activities[parsePackStart(p.lastPack)], current)
	}
	switch {
	case class == "temporary pack" && temporaryPackSteps[operation] != "":
		start := parsePackStart(path)
		if operation == memoryfilesystem.OperationCreate {
			p.activities[start] = m.classifyActivity(start)
		}
		return formatStep(p.activities[start], temporaryPackSteps[operation])
	case class == "pack" && operation == memoryfilesystem.OperationRename:
		p.finished[parsePackStart(path)] = true
		p.lastPack = path
		p.nextStep = stepRename
		return advance(stepSyncDirectory)
	case p.nextStep == stepSyncDirectory && operation == memoryfilesystem.OperationSyncDirectory && path == filepath.Dir(p.lastPack):
		return advance(stepRecord)
	case p.nextStep == stepRecord && operation == memoryfilesystem.OperationSync && class == "catalog":
		return advance(stepDelete)
	case p.nextStep == stepDelete && (operation == memoryfilesystem.OperationRemove && holdsBatches(path) || operation == memoryfilesystem.OperationRename && isSpare(path)):
		return advance(stepDelete)
	}
	return ""
}

func (m *machine) classifyActivity(start packStart) activity {
	switch {
	case !slices.ContainsFunc(scanLog(m, start.log), func(b storedBatch) bool { return b.logRange.Start == start.offset && !b.isPacked() }):
		return activityTransfer
	case m.progress.finished[start]:
		return activityRebuild
	}
	return activityArchiving
}

func (m *machine) classifyOtherStep(operation memoryfilesystem.Operation, path string) event {
	finalPath := strings.TrimSuffix(path, filesystem.TemporarySuffix)
	class := classifyFile(finalPath)
	isWrite := operation == memoryfilesystem.OperationWrite || operation == memoryfilesystem.OperationSync
	switch {
	case class == "pack" && operation == memoryfilesystem.OperationRead && m.server == nil:
		return eventPackRecovered
	case class == "pack" && operation == memoryfilesystem.OperationRead:
		return eventPackRead
	case !isWrite:
		return ""
	case class == "pack":
		return eventPackPatched
	case class == "segment" && slices.Contains(m.archiveDirectories, findDirectory(path)):
		return eventSegmentEvicted
	case class == "index":
		return eventIndexWritten
	case strings.HasPrefix(filepath.Base(path), "identity"):
		return eventIdentityRaised
	}
	return ""
}

// findDirectory returns the data directory that contains path.
func findDirectory(path string) string {
	name, _, _ := strings.Cut(path[1:], "/")
	return "/" + name
}
