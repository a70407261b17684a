// Package ingest stores a directory that an instrument is still writing, and proves that
// its local copy can be deleted (journal/sync.md).
//
// A file is settled once it has had no writer and no change for the settle time. Without a
// marker, a settled file is stored under its name. With one, it is only staged, and all names
// are bound once the marker exists and the whole tree has settled. Before its first name, a run
// claims its NAME with a list of its files (claim.go).
package ingest

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/runlist"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Config describes a directory and its objects.
type Config struct {
	Copier          *transfer.Copier
	Directory, Name string
	Filter          Filter
	// AcceptsDerivedNames lets Compare succeed for a file whose name holds an earlier version.
	AcceptsDerivedNames bool
	// WaitUntilDurable may be nil. Compare calls it once every file is equal, before its last check of the directory.
	WaitUntilDurable func() error
	// OnResult receives one result at a time. One that recurs for a file is passed once.
	OnResult func(FileResult)
}

// Status is the outcome for one file.
type Status string

// The outcomes.
const (
	// StatusStored means that this command has created the file's object.
	StatusStored Status = "stored"
	// StatusEqual means that the object existed, has the file's bytes and is readable.
	StatusEqual Status = "equal"
	// StatusChanged means that the file's name holds other bytes, and a derived name the present ones.
	StatusChanged Status = "changed"
	// StatusStaged means that the blobs are stored, and the name waits for the marker.
	StatusStaged Status = "staged"
	// StatusWaiting means that the file is not complete.
	StatusWaiting Status = "waiting"
	// StatusPlanned means that a dry run would have stored the file.
	StatusPlanned Status = "planned"
	StatusFailed  Status = "failed"
)

// FileResult describes one file, or a directory that cannot be listed.
type FileResult struct {
	// Path is relative to the directory, with slashes.
	Path   string `json:"path"`
	Status Status `json:"status"`
	// Name is the object that has, or is to have, the file's bytes.
	Name   string        `json:"name,omitempty"`
	Size   int64         `json:"size"`
	SHA256 client.SHA256 `json:"sha256,omitzero"`
	Copies int           `json:"copies,omitzero"`
	// Err says why the file is waiting or has failed.
	Err error `json:"-"`
}

// Summary counts the results.
type Summary struct {
	Counts map[Status]int64 `json:"counts"`
	// SizeBytes is the total size of the files that are stored, equal, changed or planned.
	SizeBytes int64 `json:"bytes"`
	// ExcludedCount counts the files and whole directories that Compare has ignored.
	ExcludedCount int64 `json:"excluded,omitzero"`

	// storedFiles is the digest of the tree that a Sync with a marker has stored, as scanTree returns it, or zero.
	storedFiles fingerprint
}

// run is what Sync and Compare share. It is safe for concurrent use.
type run struct {
	Config
	tree transfer.Tree

	// audit observes the walks of tree.
	audit ruleAudit

	reportMutex sync.Mutex
	summary     Summary
	// problems has the last reported result of each path that is waiting or has failed.
	problems map[string]FileResult
	// warnings has the messages that were passed on.
	warnings map[string]bool
}

// newRun opens the tree, which the caller closes.
func newRun(config Config) (*run, error) {
	config.Name = strings.TrimSuffix(config.Name, "/")
	if err := protocol.ValidateName(config.Name); err != nil {
		return nil, err
	}
	tree, err := transfer.OpenTree(config.Directory)
	tree.AssumesClosed = config.Copier != nil && config.Copier.AssumesClosed
	return &run{
		Config: config, tree: tree, audit: newRuleAudit(config.Filter, config.Directory, tree.Root),
		summary: Summary{Counts: map[Status]int64{}}, problems: map[string]FileResult{}, warnings: map[string]bool{},
	}, err
}

func (r *run) formatName(path string) string { return r.Name + "/" + path }

// formatDerivedName depends only on the content, so that a token that cannot list finds it again.
func (r *run) formatDerivedName(path string, digest client.SHA256) string {
	return fmt.Sprintf("%s.sha256-%x", r.formatName(path), digest[:8])
}

// walk returns the selected entries at and below path. onDirectory may be nil. It precedes the
// listing of each selected directory.
func (r *run) walk(path string, onDirectory, onExcluded func(path string)) iter.Seq[transfer.Entry] {
	notify := func(callback func(string), path string) {
		if callback != nil {
			callback(path)
		}
	}
	enter := func(directory string) bool {
		if r.prunesDirectory(directory) {
			notify(onExcluded, directory)
			return false
		}
		notify(onDirectory, directory)
		return true
	}
	return func(yield func(transfer.Entry) bool) {
		for entry := range r.tree.Walk(path, enter) {
			isSelected := r.Filter.selects(entry)
			if err := r.audit.checkEntry(r.Filter, entry); err != nil {
				entry.Err, isSelected = err, true
			} else if entry.Err == nil && runlist.IsName(entry.Path) {
				entry.Err = errReservedName
			}
			if !isSelected {
				notify(onExcluded, entry.Path)
			} else if !yield(entry) {
				return
			}
		}
	}
}

// walkContents returns, each with its digest or an error, the selected files whose versions do not show every write.
func (r *run) walkContents(ctx context.Context) iter.Seq[transfer.Entry] {
	return func(yield func(transfer.Entry) bool) {
		hidesWrites := false
		for entry := range r.walk(".", func(directory string) { hidesWrites = r.tree.HidesMappedWrites(directory) }, nil) {
			if !hidesWrites || entry.Err != nil {
				continue
			}
			entry.Digest, entry.Err = r.tree.CheckClosed(ctx, entry)
			if (entry.Err != nil || !entry.Digest.IsZero()) && !yield(entry) {
				return
			}
		}
	}
}

// prunesDirectory is Filter.excludesDirectory that records the matching rules.
func (r *run) prunesDirectory(path string) bool {
	isExcluded := r.Filter.excludesDirectory(path)
	if isExcluded {
		r.audit.observeDirectory(path)
	}
	return isExcluded
}

var errReservedName = protocol.Errorf(protocol.InvalidArgument, "its name is reserved for the list of the run; rename or exclude it")

// warn passes each message on once.
func (r *run) warn(warning error) {
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	if !r.warnings[warning.Error()] && r.Copier.OnWarning != nil {
		r.warnings[warning.Error()] = true
		r.Copier.OnWarning(warning)
	}
}

func newResult(entry transfer.Entry, status Status, stored transfer.Result) FileResult {
	return FileResult{Path: entry.Path, Status: status, Name: stored.Name, Size: entry.Version.SizeBytes, SHA256: stored.SHA256, Copies: stored.Copies}
}

func newProblem(entry transfer.Entry, status Status, err error) FileResult {
	return FileResult{Path: entry.Path, Status: status, Size: entry.Version.SizeBytes, Err: fmt.Errorf("%q: %w", entry.Path, err)}
}

func (r *run) report(result FileResult) {
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	previous, hadProblem := r.problems[result.Path]
	if hadProblem && result.Err != nil && previous.Err.Error() == result.Err.Error() {
		return
	}
	r.forgetProblemLocked(result.Path)
	r.summary.Counts[result.Status]++
	if result.Err != nil {
		r.problems[result.Path] = result
	} else if result.Status != StatusStaged {
		r.summary.SizeBytes += result.Size
	}
	r.OnResult(result)
}

func (r *run) forgetProblem(path string) {
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	r.forgetProblemLocked(path)
}

// forgetProblems precedes a pass that reports them again. No task may be running.
func (r *run) forgetProblems() {
	for path := range r.problems {
		r.forgetProblem(path)
	}
}

func (r *run) forgetProblemLocked(path string) {
	if previous, hasProblem := r.problems[path]; hasProblem {
		r.summary.Counts[previous.Status]--
		delete(r.problems, path)
	}
}

// findProblem returns the error of the first path with status, or nil. No task may be running.
func (r *run) findProblem(status Status) error {
	var first FileResult
	for _, problem := range r.problems {
		if problem.Status == status && (first.Err == nil || problem.Path < first.Path) {
			first = problem
		}
	}
	return first.Err
}

// checkResults fails if a file has failed or waits, or if there was none. No task may be running.
func (r *run) checkResults() error {
	if err := r.findProblem(StatusFailed); err != nil {
		return fmt.Errorf("%d paths failed, the first: %w", r.summary.Counts[StatusFailed], err)
	}
	if err := r.findProblem(StatusWaiting); err != nil {
		return protocol.Errorf(protocol.Unwritten, "%d files are not complete, the first: %v", r.summary.Counts[StatusWaiting], err)
	}
	if len(r.summary.Counts) == 0 {
		// The mount point of a missing filesystem looks like this.
		return protocol.Errorf(protocol.NotFound, "%q contains no files, or the patterns exclude all of them", r.Directory)
	}
	return nil
}
