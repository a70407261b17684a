package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
)

// ErrWouldLoseData reports a restore that lacks something which the store may hold.
var ErrWouldLoseData = errors.New("refused: the restore would give up what the store may hold")

// ErrUnreadableObjects is ErrWouldLoseData if one of those is an object that may be readable later.
var ErrUnreadableObjects = fmt.Errorf("%w", ErrWouldLoseData)

// A refusal names at most maxNamedLossCount losses, after which the inspection ends.
const maxNamedLossCount = 16

// loss is something that the store may hold, and that a restore would give up.
type loss struct {
	// key is that of an unreadable object, or zero.
	key   layout.Key
	cause error
}

// lossList is the only way in which a restore gives up what is not proven invalid (R35, R36). It is safe for concurrent use.
type lossList struct {
	isAccepted bool

	mutex  sync.Mutex
	losses []loss
	keys   map[layout.Key]bool
}

// addUnreadable implements logreader.Config.AcceptUnreadable. The inspection ends with check.
func (l *lossList) addUnreadable(key layout.Key, cause error) error {
	l.mutex.Lock()
	if l.keys == nil {
		l.keys = map[layout.Key]bool{}
	}
	if !l.keys[key] {
		l.keys[key], l.losses = true, append(l.losses, loss{key, cause})
	}
	count := len(l.losses)
	l.mutex.Unlock()
	if count < maxNamedLossCount || l.isAccepted {
		return nil
	}
	return l.check()
}

// add records a loss that is no unreadable object. cause names the command that avoids it.
func (l *lossList) add(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.losses = append(l.losses, loss{cause: cause})
}

// describe returns a sorted line for each distinct loss.
func (l *lossList) describe() (lines []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, added := range l.losses {
		lines = append(lines, added.cause.Error())
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

// check fails if there is a loss that is not accepted.
func (l *lossList) check() error {
	lines := l.describe()
	if len(lines) == 0 || l.isAccepted {
		return nil
	}
	lines = lines[:min(len(lines), maxNamedLossCount)]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cause := ErrWouldLoseData
	if len(l.keys) > 0 {
		cause = ErrUnreadableObjects
		lines = append(lines, "For an unreadable object, repair the store, or add every key that was ever in use to the key file.")
	}
	return fmt.Errorf("%w:\n%s\nTo give that up instead, pass --accept-data-loss", cause, strings.Join(lines, "\n"))
}

// ListAcceptedLosses describes what the last inspection has given up.
func (i *Inspector) ListAcceptedLosses() []string { return i.losses.describe() }

// RecordLosses stores in target which objects of the logs were given up, so that a waiver needs no second acceptance.
func (i *Inspector) RecordLosses(target *repository.Repository) error {
	return i.runParallel(len(i.losses.losses), func(index int) error {
		if accepted := i.losses.losses[index]; !accepted.key.Range.IsEmpty() {
			return target.Abandon(i.ctx, accepted.key, accepted.cause, i.runtime.Uint64())
		}
		return nil
	})
}
