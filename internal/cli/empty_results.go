package cli

// This file explains an empty result on stderr, since a mistyped name gives one too. The
// exit code stays 0, because scripts poll for names that do not exist yet.

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func (e *environment) warnOfNoMatch(description string) {
	fmt.Fprintln(e.stderr, "warning: nothing matches:", description)
}

// warnIfEmpty returns entries, and prints description once they have ended without an entry or an error.
func warnIfEmpty[Entry any](env *environment, entries iter.Seq2[Entry, error], description string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		isEmpty := true
		for entry, err := range entries {
			isEmpty = false
			if !yield(entry, err) {
				return
			}
		}
		if isEmpty {
			env.warnOfNoMatch(description)
		}
	}
}

// describeNoObjects says why the listing of namePrefix is empty.
func (f *timeFlags) describeNoObjects(namePrefix string) string {
	description := fmt.Sprintf("no object name starts with %q", namePrefix)
	if f.Since != nil || f.Until != nil {
		description = fmt.Sprintf("no object whose name starts with %q was stored in that time", namePrefix)
	}
	if strings.ContainsAny(namePrefix, "*?[") {
		description += "; NAME_PREFIX is no pattern"
	}
	return description
}

// warnIfPrefixIsUnused prints nothing if a request fails. The caller's own Cat reports that, as the first line of stderr.
func warnIfPrefixIsUnused(ctx context.Context, env *environment, store *client.Client, prefix string, options []client.CatOption) {
	for file, err := range store.ListFiles(ctx, prefix) {
		if filePrefix, _ := record.SplitFileName(file.Name); err != nil || filePrefix == prefix {
			return
		}
		// The last segment of a file's name starts with a hexadecimal digit.
		if file.Name > prefix+"/g" {
			break
		}
	}
	for range store.Cat(ctx, prefix, options...) { //nolint:errcheck // A blob and an error both end the check.
		return
	}
	env.warnOfNoMatch(fmt.Sprintf("prefix %q has no blobs; 'chainstore files' lists the prefixes below it, and 'chainstore ls' the objects", prefix))
}
