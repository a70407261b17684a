package transfer

// This file keeps a new name from being both an object and a directory, which would hide one of them from other tools for ever.

import (
	"cmp"
	"context"
	"errors"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// nameCheckTimeout is the longest that a silent chain delays an upload that may not need it.
	nameCheckTimeout = 2 * time.Second
	// nameCheckRetryTimeout ends the wait for a chain that refuses connections.
	nameCheckRetryTimeout = 100 * time.Millisecond
	// nameCheckPause follows either, so that the files of a tree do not each wait.
	nameCheckPause = time.Minute
	// After maxQueryCount new names in one directory, its first maxListedCount entries are listed instead.
	// A query and a page of a listing each take one request to every chain.
	maxQueryCount  = 4
	maxListedCount = 100_000
)

// nameChecker remembers the directories of one tree. It is safe for concurrent use.
type nameChecker struct {
	mutex       sync.Mutex
	directories map[string]func() *directoryState
	pauseEnd    time.Time
}

// directoryState is what was proven about a directory before the first name below it was checked.
type directoryState struct {
	// objectName is the directory or a parent, if that is an object with nothing below it.
	objectName string
	isEmpty    bool

	queryCount atomic.Int64
	listOnce   sync.Once
	// subdirectories has names that end in "/". It is complete up to listedEnd.
	subdirectories map[string]bool
	listedEnd      string
}

// CheckName fails with Written if name is new, and proven to be a directory or to be the first name below an object.
// What the token may not see, or the cluster cannot answer, proves nothing. tree may be zero.
func (c *Copier) CheckName(ctx context.Context, tree Tree, name string) error {
	if protocol.ValidateName(name) != nil || !c.Principal.CoversName(name) {
		return nil
	}
	checker := cmp.Or(tree.names, &nameChecker{})
	if tree.names != nil {
		if parent := checker.examineDirectory(ctx, c, path.Dir(name), true); parent.isEmpty && parent.objectName == "" && !checker.hasDirectory(name) {
			return nil
		}
	}
	// Repeats succeed. The upload reports any other error.
	if isNew := checker.prove(ctx, func(ctx context.Context) (bool, error) {
		_, err := c.Client.StatObject(ctx, name)
		if errors.Is(err, client.ErrNotFound) {
			return true, nil
		}
		return false, err
	}); !isNew {
		return nil
	}
	return checker.checkNewName(ctx, c, name, tree.names != nil)
}

// checkNewName is CheckName for a name that is proven to be new.
func (n *nameChecker) checkNewName(ctx context.Context, c *Copier, name string, isInTree bool) error {
	parent := n.examineDirectory(ctx, c, path.Dir(name), isInTree)
	if parent.objectName != "" {
		return protocol.Errorf(protocol.Written, "%q would lie below the object %q; choose another NAME", name, parent.objectName)
	}
	if !n.hasDirectory(name) && n.excludesSubdirectory(ctx, c, parent, name) {
		return nil
	}
	if n.prove(ctx, func(ctx context.Context) (bool, error) { return c.Client.HasObjectsBelow(ctx, name) }) {
		return protocol.Errorf(protocol.Written, "%q is a directory; give the object's whole name, such as %q", name, name+"/FILE")
	}
	return nil
}

// excludesSubdirectory reports whether name is proven to be no directory without a query of its own.
func (n *nameChecker) excludesSubdirectory(ctx context.Context, c *Copier, parent *directoryState, name string) bool {
	if parent.isEmpty {
		return true
	}
	directory := path.Dir(name)
	if parent.queryCount.Add(1) <= maxQueryCount || c.Principal.Role == access.RoleAppend || !c.Principal.CoversName(directory) {
		return false
	}
	parent.listOnce.Do(func() {
		parent.subdirectories = map[string]bool{}
		n.prove(ctx, func(ctx context.Context) (bool, error) {
			return true, parent.listSubdirectories(ctx, c.Client, directory)
		})
	})
	return name+"/" <= parent.listedEnd && !parent.subdirectories[name+"/"]
}

func (d *directoryState) listSubdirectories(ctx context.Context, store *client.Client, directory string) error {
	count := 0
	for object, err := range store.ListObjects(ctx, directory+"/", client.Delimited()) {
		if count++; err != nil || count > maxListedCount {
			return err
		}
		if d.listedEnd = object.Name; object.IsDirectory() {
			d.subdirectories[object.Name] = true
		}
	}
	d.listedEnd = directory + "0" // "0" follows "/".
	return nil
}

// examineDirectory asks the cluster once for each directory. A test of emptiness spares each file of a tree its own.
func (n *nameChecker) examineDirectory(ctx context.Context, c *Copier, directory string, testsEmptiness bool) *directoryState {
	if directory == "." || !c.Principal.CoversName(directory) {
		return &directoryState{}
	}
	n.mutex.Lock()
	if n.directories == nil {
		n.directories = map[string]func() *directoryState{}
	}
	getState := n.directories[directory]
	if getState == nil {
		getState = sync.OnceValue(func() *directoryState {
			parent := n.examineDirectory(ctx, c, path.Dir(directory), testsEmptiness)
			if parent.isEmpty {
				return parent
			}
			isObject := n.prove(ctx, func(ctx context.Context) (bool, error) {
				_, err := c.Client.StatObject(ctx, directory)
				return true, err
			})
			state := &directoryState{}
			state.isEmpty = (testsEmptiness || isObject) && n.prove(ctx, func(ctx context.Context) (bool, error) {
				hasObjects, err := c.Client.HasObjectsBelow(ctx, directory)
				return !hasObjects, err
			})
			// If the name is both already, a refusal would protect nothing, and would block the directory permanently.
			if isObject && state.isEmpty {
				state.objectName = directory
			}
			return state
		})
		n.directories[directory] = getState
	}
	n.mutex.Unlock()
	return getState()
}

func (n *nameChecker) hasDirectory(name string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.directories[name] != nil
}

func (n *nameChecker) isPaused() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return time.Now().Before(n.pauseEnd)
}

// prove returns true if request does so in time, and without an error.
func (n *nameChecker) prove(ctx context.Context, request func(context.Context) (bool, error)) bool {
	if n.isPaused() {
		return false
	}
	ctx, cancel := context.WithTimeout(protocol.WithRetryTimeout(ctx, nameCheckRetryTimeout), nameCheckTimeout)
	defer cancel()
	isTrue, err := request(ctx)
	// The client may return at the deadline before ctx has expired.
	if errors.Is(err, context.DeadlineExceeded) || IsOutage(err) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.pauseEnd = time.Now().Add(nameCheckPause)
	}
	return isTrue && err == nil
}
