package transfer

// This file keeps a new name from being both an object and a directory, which would hide one of them from other tools for ever.

import (
	"context"
	"errors"
	"path"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// nameCheckTimeout is the longest that an unavailable chain delays an upload that may not need it.
	nameCheckTimeout = 2 * time.Second
	// nameCheckPause follows a timeout, so that the files of a tree do not each wait.
	nameCheckPause = time.Minute
)

// nameChecker remembers the directories of one tree. It is safe for concurrent use.
type nameChecker struct {
	mutex       sync.Mutex
	directories map[string]func() directoryState
	pauseEnd    time.Time
}

// directoryState is what was proven about a directory before the first name below it was checked.
type directoryState struct {
	// objectName is the directory or a parent, if that is an object with nothing below it.
	objectName string
	isEmpty    bool
}

// CheckName fails with Written if name is new, and proven to be a directory or to be the first name below an object.
// What the token may not see, or the cluster cannot answer, proves nothing. tree may be zero.
func (c *Copier) CheckName(ctx context.Context, tree Tree, name string) error {
	checker := tree.names
	if checker == nil {
		checker = &nameChecker{}
	}
	if checker.isPaused() || protocol.ValidateName(name) != nil || !c.CoversName(name) {
		return nil
	}
	parent := checker.examineDirectory(ctx, c, path.Dir(name), tree.names != nil)
	if parent.isEmpty && parent.objectName == "" && !checker.hasDirectory(name) {
		return nil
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
	if parent.objectName != "" {
		return protocol.Errorf(protocol.Written, "%q would lie below the object %q; choose another NAME", name, parent.objectName)
	}
	if checker.prove(ctx, func(ctx context.Context) (bool, error) { return c.Client.HasObjectsBelow(ctx, name) }) {
		return protocol.Errorf(protocol.Written, "%q is a directory; give the object's whole name, such as %q", name, name+"/FILE")
	}
	return nil
}

// examineDirectory asks the cluster once for each directory. A test of emptiness spares each file of a tree its own.
func (n *nameChecker) examineDirectory(ctx context.Context, c *Copier, directory string, testsEmptiness bool) directoryState {
	if directory == "." || !c.CoversName(directory) {
		return directoryState{}
	}
	n.mutex.Lock()
	if n.directories == nil {
		n.directories = map[string]func() directoryState{}
	}
	getState := n.directories[directory]
	if getState == nil {
		getState = sync.OnceValue(func() directoryState {
			state := n.examineDirectory(ctx, c, path.Dir(directory), testsEmptiness)
			isObject := state.objectName == "" && n.prove(ctx, func(ctx context.Context) (bool, error) {
				_, err := c.Client.StatObject(ctx, directory)
				return true, err
			})
			state.isEmpty = state.isEmpty || (testsEmptiness || isObject) && n.prove(ctx, func(ctx context.Context) (bool, error) {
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
	ctx, cancel := context.WithTimeout(ctx, nameCheckTimeout)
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
