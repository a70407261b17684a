package s3api

// This file lists names as S3 sees them: objects and directory markers, and common prefixes.

import (
	"context"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/client"
)

const (
	maxPageEntries = 1000
	// The servers collapse only at "/". For another delimiter, a listing reads up to maxSkippedEntries
	// names of a common prefix and then starts again behind it. A page ends after maxRestartCount of those.
	maxSkippedEntries = 250
	maxRestartCount   = 16
)

// entry is an object, or a common prefix with only a Name. The Name includes the bucket.
type entry struct {
	client.Object
	isPrefix bool
}

// keyQuery selects the names with prefix that are greater than after. Both include the bucket.
type keyQuery struct {
	prefix, after, delimiter string
	limit                    int
}

// listPage returns up to query.limit entries. isTruncated is false if there are no more.
func (h *handler) listPage(ctx context.Context, query keyQuery) (page []entry, isTruncated bool, err error) {
	if query.limit == 0 {
		return nil, false, nil
	}
	// last is the greatest name that this or an earlier page has.
	last := query.after
	for restartCount := 0; restartCount < maxRestartCount || len(page) == 0; restartCount++ {
		skippedCount := 0
		for next, err := range h.listEntries(ctx, query) {
			if err != nil {
				return nil, false, err
			}
			collapsed := query.collapse(next)
			if collapsed.Name > last && len(page) == query.limit {
				return page, true, nil
			}
			if collapsed.Name > last {
				page = append(page, collapsed)
				last = collapsed.Name
				skippedCount = 0
				continue
			}
			skippedCount++
			if skippedCount == maxSkippedEntries {
				query.after = max(next.Name, collapsed.Name+string(utf8.MaxRune))
				break
			}
		}
		if skippedCount < maxSkippedEntries {
			return page, false, nil
		}
	}
	return page, true, nil
}

// collapse returns the common prefix that contains e, or else e.
func (q keyQuery) collapse(e entry) entry {
	index := strings.Index(e.Name[len(q.prefix):], q.delimiter)
	if q.delimiter == "" || index < 0 {
		return e
	}
	return entry{client.Object{Name: e.Name[:len(q.prefix)+index+len(q.delimiter)]}, true}
}

// listEntries merges the objects and the markers in name order. A common prefix may appear twice.
func (h *handler) listEntries(ctx context.Context, query keyQuery) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		nextMarker, stop := iter.Pull2(h.listMarkers(ctx, query))
		defer stop()
		marker, markerError, hasMarker := nextMarker()
		// yieldMarkers yields the markers up to bound, or all that remain.
		yieldMarkers := func(bound string, isUnbounded bool) bool {
			for hasMarker && (isUnbounded || markerError != nil || marker.Name <= bound) {
				if !yield(marker, markerError) || markerError != nil {
					return false
				}
				marker, markerError, hasMarker = nextMarker()
			}
			return true
		}
		if !yieldMarkers("", false) {
			return
		}
		for object, err := range h.listBelow(ctx, "", query) {
			if !yieldMarkers(object.Name, false) || !yield(object, err) || err != nil {
				return
			}
		}
		yieldMarkers("", true)
	}
}

// listMarkers restores the order of shortened names, which is right only in their first minKeptMarkerBytes.
// Of the markers that share those, it returns no more than a page can use.
func (h *handler) listMarkers(ctx context.Context, query keyQuery) iter.Seq2[entry, error] {
	stored := query
	stored.after = truncateName(query.after, minKeptMarkerBytes-1)
	if stored.prefix = truncateName(query.prefix, minKeptMarkerBytes); stored.prefix != query.prefix {
		stored.delimiter = ""
	}
	return func(yield func(entry, error) bool) {
		var group []entry
		var groupStart string
		yieldGroup := func() bool {
			for _, marker := range group {
				if !yield(marker, nil) {
					return false
				}
			}
			group = nil
			return true
		}
		for marker, err := range h.listBelow(ctx, markerDirectory, stored) {
			if err != nil {
				yield(entry{}, err)
				return
			}
			if marker.Name <= query.after || !strings.HasPrefix(marker.Name, query.prefix) {
				continue
			}
			if len(group) > 0 && !strings.HasPrefix(marker.Name, groupStart) && !yieldGroup() {
				return
			}
			if len(marker.Name) >= minKeptMarkerBytes {
				groupStart = marker.Name[:minKeptMarkerBytes]
				group = query.insertEntry(group, marker)
			} else if !yield(marker, nil) {
				return
			}
		}
		yieldGroup()
	}
}

// insertEntry keeps in sorted the first q.limit+1 collapsed entries after q.after.
func (q keyQuery) insertEntry(sorted []entry, e entry) []entry {
	e = q.collapse(e)
	index, isPresent := slices.BinarySearchFunc(sorted, e.Name, func(other entry, name string) int { return strings.Compare(other.Name, name) })
	if isPresent || e.Name <= q.after {
		return sorted
	}
	return slices.Insert(sorted, index, e)[:min(len(sorted), q.limit)+1]
}

// readMarkerName returns BUCKET/KEY for the object storedName below markerDirectory.
func (h *handler) readMarkerName(ctx context.Context, storedName string) (string, error) {
	name, isComplete := strings.CutSuffix(strings.TrimPrefix(storedName, markerDirectory), markerSuffix)
	if isComplete || len(name) < minKeptMarkerBytes+markerDigestLength {
		return name, nil
	}
	reader, err := h.Client.OpenObject(ctx, storedName)
	if err != nil {
		return "", err
	}
	return name[:len(name)-markerDigestLength] + reader.Metadata()[markerRestKey], nil
}

// listBelow lists the objects if root is empty, and the markers if it is markerDirectory.
func (h *handler) listBelow(ctx context.Context, root string, query keyQuery) iter.Seq2[entry, error] {
	// One more entry shows whether the page is the last, and one may be the directory's own marker.
	options := []client.ListOption{client.StartAfter(root + query.after), client.PageEntries(query.limit + 2)}
	if query.delimiter == "/" {
		options = append(options, client.Delimited())
	} else if query.delimiter != "" {
		options = append(options, client.PageEntries(query.limit+maxSkippedEntries))
	}
	return func(yield func(entry, error) bool) {
		for object, err := range h.Client.ListObjects(ctx, root+query.prefix, options...) {
			if err != nil {
				yield(entry{}, err)
				return
			}
			found := entry{object, object.IsDirectory()}
			found.Name = strings.TrimPrefix(found.Name, root)
			if root != "" && !found.isPrefix {
				if found.Name, err = h.readMarkerName(ctx, object.Name); err != nil {
					yield(entry{}, err)
					return
				}
			}
			if found.Name > query.after && strings.HasPrefix(found.Name, query.prefix) && !yield(found, nil) {
				return
			}
		}
	}
}
