package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

// A fault is injected by a method of Testbed that returns the function that
// undoes it. The history lists the fault from the injection to the undo.
type (
	undoFunc   = func() error
	injectFunc = func() (undoFunc, error)
)

// startFault logs a fault and records it until end is called.
func (t *Testbed) startFault(format string, arguments ...any) (end func()) {
	description := fmt.Sprintf(format, arguments...)
	t.options.Logger.Info("fault starts", "fault", description)
	endRecord := t.recorder.StartFault(description)
	return func() {
		endRecord()
		t.options.Logger.Info("fault ends", "fault", description)
	}
}

func forEach(names []string, action func(name string) error) error {
	var errs []error
	for _, name := range names {
		errs = append(errs, action(name))
	}
	return errors.Join(errs...)
}

// Kill ends nodes with SIGKILL, all at the same moment. The undo restarts them.
func (t *Testbed) Kill(names ...string) (restart undoFunc, err error) {
	end := t.startFault("kill %s", strings.Join(names, ", "))
	if err := forEach(names, t.checkProcess); err != nil {
		return nil, err
	}
	t.markKilled(names, true)
	err = errors.Join(t.signal(names, syscall.SIGKILL), forEach(names, func(name string) error {
		// A refused connection proves that a process is gone, so the proxy closes second.
		err := t.cluster.Kill(name)
		if t.proxies != nil {
			t.proxies.StopListening(name)
		}
		return err
	}))
	return func() error {
		defer end()
		return t.Restart(names...)
	}, err
}

// Restart starts those of the nodes that were killed and are still down.
func (t *Testbed) Restart(names ...string) error {
	return forEach(names, func(name string) error {
		if !t.isKilled(name) {
			return nil
		}
		if err := t.startProxy(t.findNode(name)); err != nil {
			return err
		}
		defer t.markKilled([]string{name}, false)
		return t.cluster.Restart(name)
	})
}

func (t *Testbed) markKilled(names []string, isKilled bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range names {
		t.killed[name] = isKilled
	}
}

func (t *Testbed) isKilled(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.killed[name]
}

func (t *Testbed) checkProcess(name string) error {
	if t.isKilled(name) || t.cluster.IsRunning(name) {
		return nil
	}
	return fmt.Errorf("%s exited by itself; its log is %s", name, t.cluster.LogPath(name))
}

// checkProcesses returns an error if a node is down that was not killed.
func (t *Testbed) checkProcesses() error { return forEach(t.ListAllNodes(), t.checkProcess) }

func (t *Testbed) signal(names []string, signal syscall.Signal) error {
	return forEach(names, func(name string) error { return t.cluster.Signal(name, signal) })
}

// Pause stops nodes with SIGSTOP. Their kernel still accepts connections and data.
func (t *Testbed) Pause(names ...string) (resume undoFunc, err error) {
	end := t.startFault("pause %s", strings.Join(names, ", "))
	return func() error {
		defer end()
		return t.signal(names, syscall.SIGCONT)
	}, t.signal(names, syscall.SIGSTOP)
}

// DisturbLinks applies rules to the network. It needs Layout.HasProxies.
func (t *Testbed) DisturbLinks(rules ...faultproxy.Rule) (heal undoFunc) {
	return t.applyRules(fmt.Sprint(rules), rules)
}

// Isolate cuts a group of nodes and clients off from all others. It needs Layout.HasProxies.
func (t *Testbed) Isolate(group ...string) (heal undoFunc) {
	everyone := append(t.ListAllNodes(), OrdinaryClients, IsolatedClients)
	return t.applyRules("isolate "+strings.Join(group, ", "), faultproxy.Partition(group, exclude(everyone, group...)))
}

func (t *Testbed) applyRules(description string, rules []faultproxy.Rule) undoFunc {
	end := t.startFault("%s", description)
	remove := t.proxies.Apply(rules...)
	return func() error {
		remove()
		end()
		return nil
	}
}

// FreezeDisk blocks every write to a server's disk. It needs Layout.HasLoopDisks.
func (t *Testbed) FreezeDisk(name string) (thaw undoFunc, err error) {
	end := t.startFault("freeze the disk of %s", name)
	disk := t.loopDisks[name]
	// A process that waits for a frozen disk cannot be killed, so the thaw precedes the cluster's stop.
	t.addCleanup(func() { _ = disk.thaw() })
	return func() error {
		defer end()
		return disk.thaw()
	}, disk.freeze()
}

// holdFault calls inject, waits for duration, and undoes the fault.
func holdFault(ctx context.Context, duration time.Duration, inject injectFunc) error {
	undo, err := inject()
	if err != nil {
		return err
	}
	return errors.Join(platform.SleepContext(ctx, duration), undo())
}

// EmptyDisks deletes everything in the data directories of a node that is down.
func (t *Testbed) EmptyDisks(name string) error {
	t.options.Logger.Info("emptying the disks", "node", name)
	return forEach(t.findNode(name).DataDirectories, localcluster.EmptyDirectory)
}

// CopyDisks copies the data directories of a node that is down. rollBack
// replaces them with that copy, once, while the node is down again.
func (t *Testbed) CopyDisks(name string) (rollBack func() error, err error) {
	directories := t.findNode(name).DataDirectories
	parent, err := os.MkdirTemp(t.directory, name+"-copy-")
	if err != nil {
		return nil, err
	}
	findCopy := func(directory string) string {
		return filepath.Join(parent, fmt.Sprint(slices.Index(directories, directory)))
	}
	err = forEach(directories, func(directory string) error { return os.CopyFS(findCopy(directory), os.DirFS(directory)) })
	return func() error {
		t.options.Logger.Info("rolling the disks back", "node", name)
		return errors.Join(forEach(directories, func(directory string) error {
			return errors.Join(os.RemoveAll(directory), os.Rename(findCopy(directory), directory))
		}), os.Remove(parent))
	}, err
}
