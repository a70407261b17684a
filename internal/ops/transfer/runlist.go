package transfer

// This file omits the lists of sync from trees. A list describes the tree, and is no file of it.
// A file or an object that has only the name of a list is the user's, and is not omitted.

import (
	"context"
	"io"
	"iter"
	"path"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/runlist"
)

// isRunListFile is true for a list that another program has downloaded with its run.
func (t Tree) isRunListFile(entry Entry) bool {
	if entry.Err != nil || !runlist.IsName(path.Base(entry.Path)) {
		return false
	}
	file, err := t.openPath(entry.Path, false)
	if err != nil {
		return false
	}
	defer file.Close()
	start := make([]byte, len(runlist.Magic))
	_, err = io.ReadFull(file, start)
	return err == nil && string(start) == runlist.Magic
}

// ListTree is client.ListObjects without the lists of sync. An unreadable list is not omitted.
func ListTree(ctx context.Context, store *client.Client, namePrefix string, options ...client.ListOption) iter.Seq2[client.Object, error] {
	return func(yield func(client.Object, error) bool) {
		for object, err := range store.ListObjects(ctx, namePrefix, options...) {
			isRunList := false
			if err == nil {
				isRunList, err = isRunListObject(ctx, store, object)
			}
			if !isRunList && !yield(object, err) || err != nil {
				return
			}
		}
	}
}

func isRunListObject(ctx context.Context, store *client.Client, object client.Object) (bool, error) {
	if !runlist.IsName(path.Base(object.Name)) || object.Size < int64(len(runlist.Magic)) {
		return false, nil
	}
	var start strings.Builder
	reader, err := store.OpenObject(ctx, object.Name)
	if err == nil {
		err = reader.WriteRange(ctx, &start, 0, int64(len(runlist.Magic)))
	}
	if IsOutage(err) {
		return false, err
	}
	return start.String() == runlist.Magic, nil
}
