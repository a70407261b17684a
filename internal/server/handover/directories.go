package handover

import (
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxCachedDirectories bounds the memory of one link.
const maxCachedDirectories = 1024

// directoryState is what a tenure holds below a directory. Frozen logs never change, so neither
// does a proven state. New objects are mostly in new directories, and then need no round trip.
type directoryState uint8

const (
	directoryPending directoryState = iota
	directoryEmpty
	directoryOccupied
)

// checkDirectories reports whether the tenure has no object in some directory above name. If it
// meets one whose state nobody has asked for, it returns that as unknown. It needs the mutex.
func (l *link) checkDirectories(name string) (isEmpty bool, unknown string) {
	for end := 0; strings.Contains(name[end:], "/"); {
		end += strings.IndexByte(name[end:], '/') + 1
		state, isCached := l.directories.Get(name[:end])
		switch {
		case !isCached:
			return false, name[:end]
		case state != directoryOccupied:
			return state == directoryEmpty, ""
		}
	}
	return false, ""
}

// probeDirectory asks for the state of directory in the background. It needs the mutex.
func (l *link) probeDirectory(directory string) {
	l.directories.Add(directory, directoryPending)
	l.Runtime.Go(func() {
		finding, err := l.Consult([]cluster.Tenure{l.tenure}, protocol.FrozenQuery{Name: directory}, false)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch {
		case err != nil:
			l.directories.Remove(directory)
		case finding.Outcome == protocol.FrozenAbsent:
			l.directories.Add(directory, directoryEmpty)
		default:
			l.directories.Add(directory, directoryOccupied)
		}
	})
}

// provesAbsence reports whether the known directories answer query. It needs the mutex.
func (l *link) provesAbsence(query protocol.FrozenQuery) bool {
	if query.IsForKey() || query.IsForDirectory() {
		return false
	}
	isEmpty, unknown := l.checkDirectories(query.Name)
	if unknown != "" {
		l.probeDirectory(unknown)
	}
	return isEmpty
}
