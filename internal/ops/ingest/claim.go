package ingest

// This file keeps two runs out of one NAME (journal/run-identity.md).
//
// Invariant: each list of a NAME is a superset of the previous one, and sync names a file only
// once a stored list has its path and digest. So NAME holds a subset of the tree of its last list.
// Lists are write-once objects, so of two runs that race for the next index, one gets it.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/runlist"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storedLists describes the lists of a NAME.
type storedLists struct {
	count int
	// lastDigest is zero if there is no list.
	lastDigest client.SHA256
	// mayBeLost means that the next list may have been among the records of a waived loss.
	mayBeLost bool
	// isMerged means that NAME has no list, and may have objects all the same.
	isMerged bool
}

// newRefusal returns the error for a NAME that belongs to other data. It matches protocol.Written.
func newRefusal(format string, arguments ...any) error {
	return protocol.Errorf(protocol.Written, "%s; choose another NAME", fmt.Sprintf(format, arguments...))
}

func (s *syncer) formatListName(index int) string { return s.formatName(runlist.FormatName(index)) }

// findLists also fails with client.ErrDataLost, which proves neither that a list exists nor that it does not.
// count is then the index of that list. One that a later list supersedes is not needed.
func (s *syncer) findLists(ctx context.Context) (storedLists, error) {
	for lists := (storedLists{}); ; lists.count++ {
		object, err := s.Copier.Client.StatObject(ctx, s.formatListName(lists.count))
		if errors.Is(err, client.ErrNotFound) {
			lists.mayBeLost = client.HasUnidentifiedLoss(err)
			return lists, nil
		}
		if errors.Is(err, client.ErrDataLost) {
			if _, err := s.Copier.Client.StatObject(ctx, s.formatListName(lists.count+1)); err == nil {
				continue
			}
		}
		if err != nil {
			return lists, fmt.Errorf("find the list of the run: %w", err)
		}
		lists.lastDigest = object.SHA256
	}
}

// findListsOrVacancy is findLists that also applies checkVacant to a NAME without a list. list may be nil.
func (s *syncer) findListsOrVacancy(ctx context.Context, list *listing) (storedLists, error) {
	lists, err := s.findLists(ctx)
	if err != nil || lists.count > 0 || s.config.Merges {
		lists.isMerged = lists.count == 0
		return lists, err
	}
	refusal := s.checkVacant(ctx)
	if !errors.Is(refusal, protocol.Written) {
		return lists, refusal
	}
	// The objects may be those of a concurrent sync of this run, whose list precedes them.
	if lists, err = s.findLists(ctx); err != nil || lists.count > 0 {
		return lists, err
	}
	if lists.isMerged = lists.mayBeLost && list != nil && s.hasClaimedBefore(ctx, list); lists.isMerged {
		return lists, nil
	}
	return lists, refusal
}

// checkVacant fails if NAME has objects, or lies in the NAME of another run that the token covers.
func (s *syncer) checkVacant(ctx context.Context) error {
	for parent := path.Dir(s.Name); parent != "."; parent = path.Dir(parent) {
		if !s.Copier.Principal.CoversName(parent) {
			break
		}
		_, err := s.Copier.Client.StatObject(ctx, parent+"/"+runlist.FormatName(0))
		if err == nil {
			return protocol.Errorf(protocol.Written, "%q lies in the run %q; choose another NAME, or add --merge to store it there", s.Name, parent)
		}
		if errors.Is(err, client.ErrPermissionDenied) {
			break
		}
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	hasObjects, err := s.Copier.Client.HasObjectsBelow(ctx, s.Name)
	if hasObjects {
		return protocol.Errorf(protocol.Written, "%q has objects, but no list of a run, as after put or an earlier release of sync; "+
			"choose another NAME, or add --merge if they belong to %q", s.Name, s.Directory)
	}
	return err
}

// planClaim returns the index under which list is stored or may be stored. It stores nothing.
func (s *syncer) planClaim(ctx context.Context, list *listing) (index int, lists storedLists, err error) {
	index, lists, err = s.selectListIndex(ctx, list)
	// The names of a stored list were checked before it was stored.
	if err == nil && index == lists.count {
		err = s.checkConflicts(ctx, list.listFiles())
	}
	return index, lists, cmp.Or(list.checkReads(), err)
}

// checkConflicts applies transfer.Copier.CheckName to files.
func (s *syncer) checkConflicts(ctx context.Context, files iter.Seq[listedFile]) error {
	group, ctx := s.Copier.NewGroup(ctx)
	for file := range files {
		isStarted := group.Go(0, func() {
			if err := s.Copier.CheckName(ctx, s.tree, s.formatName(file.Path)); err != nil {
				group.Stop(annotateFileError(file.Path, err))
			}
		})
		if !isStarted {
			break
		}
	}
	return group.Wait()
}

func (s *syncer) selectListIndex(ctx context.Context, list *listing) (index int, lists storedLists, err error) {
	switch lists, err = s.findListsOrVacancy(ctx, list); {
	case err != nil:
		return 0, lists, err
	case lists.isMerged:
		return 0, lists, s.checkNames(ctx, list.listFiles(), true)
	case lists.count == 0:
		return 0, lists, nil
	case lists.lastDigest == list.digest && list == listingWithoutMarker:
		return 0, lists, s.checkOrigin(ctx)
	case lists.lastDigest == list.digest:
		return lists.count - 1, lists, nil // Repeating the upload restores lost blobs of the list.
	case list == listingWithoutMarker:
		return 0, lists, newRefusal("%q belongs to a run that was stored with --marker", s.Name)
	}
	return lists.count, lists, s.checkLastList(ctx, lists, func(previous runlist.File) string {
		switch file, isListed := list.find(previous.Path); {
		case !isListed:
			return "is missing or excluded"
		case file.SHA256 != previous.SHA256:
			return "has other bytes"
		}
		return ""
	})
}

// claim stores list, unless it is the last list of NAME already. Afterwards its files may get their names.
func (s *syncer) claim(ctx context.Context, list *listing) error {
	for {
		index, lists, err := s.planClaim(ctx, list)
		if errors.Is(err, client.ErrDataLost) && s.restoreLastList(ctx) {
			index, lists, err = s.planClaim(ctx, list)
		}
		if err != nil {
			return err
		}
		// The copy comes first, because a token that cannot read has no other way to extend the list.
		if list != listingWithoutMarker {
			s.saveList(ctx, list)
		} else {
			s.saveOrigin(ctx)
		}
		err = pipeOutput(list.encode, func(content io.Reader) error {
			_, err := s.Copier.PutStream(ctx, content, s.formatListName(index))
			return err
		})
		isNew := index == lists.count
		if isNew && errors.Is(err, client.ErrWritten) {
			continue // A concurrent sync has taken the index.
		}
		if err != nil {
			return fmt.Errorf("store the list of the run: %w", err)
		}
		if statePath, err := s.formatListPath(ctx, lists.lastDigest); err == nil && isNew {
			_ = os.Remove(statePath) // A superseded copy that stays is harmless.
		}
		s.hasClaimed.Store(true)
		return nil
	}
}

// formatListPath depends on the digest, so that a refused run does not replace the copy of the stored list.
func (s *syncer) formatListPath(ctx context.Context, digest client.SHA256) (string, error) {
	return s.Copier.FormatStatePath(ctx, "runs", s.Name+"\x00"+digest.String())
}

// saveList only warns, because the loss of the copy can cause no more than a refusal of late files.
func (s *syncer) saveList(ctx context.Context, list *listing) {
	statePath, err := s.formatListPath(ctx, list.digest)
	if err == nil {
		err = pipeOutput(list.encode, func(content io.Reader) error { return transfer.CreateStateFile(statePath, content) })
	}
	if err != nil {
		s.warn(fmt.Errorf("cannot save the list of the run, so adding a late file will need a token that can read: %w", err))
	}
}

// checkLastList fails if describeDifference returns a text for a file of the last list.
func (s *syncer) checkLastList(ctx context.Context, lists storedLists, describeDifference func(runlist.File) string) error {
	if lists.lastDigest == listingWithoutMarker.digest {
		return newRefusal("%q belongs to a run that was stored without --marker", s.Name)
	}
	name := s.formatListName(lists.count - 1)
	var refusal error
	decode := func(content io.Reader) error {
		return runlist.Decode(content, func(file runlist.File) {
			if refusal != nil {
				return
			}
			if difference := describeDifference(file); difference != "" {
				refusal = newRefusal("%q lists a run whose file %q %s in %q", name, file.Path, difference, s.Directory)
			}
		})
	}
	if s.readSavedList(ctx, lists.lastDigest, decode) {
		return refusal
	}
	refusal = nil
	err := pipeOutput(func(w io.Writer) error {
		_, err := s.Copier.GetStream(ctx, name, w)
		return err
	}, decode)
	_, isRequestError := errors.AsType[protocol.Code](err)
	switch {
	case errors.Is(err, client.ErrPermissionDenied):
		return protocol.Errorf(protocol.Written, "%q lists other files than %q has; choose another NAME or, to add late files to that run, "+
			"use its --state-dir or a token that can read", name, s.Directory)
	case err != nil && !isRequestError && ctx.Err() == nil:
		return newRefusal("%q is no list of a run: %v", name, err)
	case err != nil:
		return err
	}
	return refusal
}

// readSavedList reports whether decode has accepted a local copy with digest.
func (s *syncer) readSavedList(ctx context.Context, digest client.SHA256, decode func(io.Reader) error) bool {
	statePath, err := s.formatListPath(ctx, digest)
	if err != nil {
		return false
	}
	hash := sha256.New()
	err = useFile(statePath, func(content io.Reader) error { return decode(io.TeeReader(content, hash)) })
	return err == nil && client.SHA256(hash.Sum(nil)) == digest
}

// checkNames fails with protocol.Written if the name of one of files holds other bytes or, unless allowsMissing, does not exist.
func (s *syncer) checkNames(ctx context.Context, files iter.Seq[listedFile], allowsMissing bool) error {
	group, ctx := s.Copier.NewGroup(ctx)
	for file := range files {
		isStarted := group.Go(0, func() {
			name := s.formatName(file.Path)
			stored, err := s.Copier.Client.StatObject(ctx, name)
			// An object of the first release has no stored digest.
			if err == nil && stored.SHA256.IsZero() {
				_, err = s.Copier.CompareContent(ctx, s.tree, s.newEntry(file), name)
			} else if err == nil && stored.SHA256 != file.SHA256 {
				err = protocol.Written
			}
			switch {
			case err == nil, allowsMissing && (errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataLost)):
			case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrWritten):
				group.Stop(newRefusal("object %q does not hold the bytes of %q", name, file.Path))
			default:
				group.Stop(annotateFileError(file.Path, err))
			}
		})
		if !isStarted {
			break
		}
	}
	return group.Wait()
}

// excuseRefusal returns nil for a refusal of list whose files are all stored, since their uploads can create no name.
func (s *syncer) excuseRefusal(ctx context.Context, list *listing, refusal error) error {
	if !errors.Is(refusal, protocol.Written) {
		return refusal
	}
	if err := s.checkNames(ctx, list.listFiles(), false); !errors.Is(err, protocol.Written) {
		return err
	}
	return refusal
}

// checkNameEarly refuses a run whose marker does not exist yet, if NAME has data that is not that of the tree.
// It only spares a wait until the end of the run: claim decides.
func (s *syncer) checkNameEarly(ctx context.Context) error {
	lists, err := s.findListsOrVacancy(ctx, nil)
	if err == nil && lists.count > 0 {
		err = s.checkLastList(ctx, lists, func(file runlist.File) string {
			if errors.Is(s.tree.Stat(file.Path).Err, os.ErrNotExist) {
				return "is missing"
			}
			return ""
		})
	}
	if transfer.IsOutage(err) {
		s.warn(fmt.Errorf("cannot check yet whether NAME is in use: %w", err))
		return nil
	}
	return err
}

// checkUploadWithoutMarker precedes each upload of a run without a marker. The first one claims NAME.
// If that is refused, only existing names are uploaded, which compares them.
func (s *syncer) checkUploadWithoutMarker(ctx context.Context, name string) error {
	err := s.claimWithoutMarker(ctx)
	if !errors.Is(err, protocol.Written) {
		return err
	}
	switch _, lookupError := s.Copier.Client.StatObject(ctx, name); {
	case errors.Is(lookupError, client.ErrNotFound):
		return err
	case errors.Is(lookupError, client.ErrInvalidArgument):
		return nil // The upload reports it.
	default:
		return lookupError
	}
}

func (s *syncer) claimWithoutMarker(ctx context.Context) error {
	s.claimMutex.Lock()
	defer s.claimMutex.Unlock()
	if s.hasClaimed.Load() || s.refusal != nil {
		return s.refusal
	}
	err := s.claim(ctx, listingWithoutMarker)
	if errors.Is(err, protocol.Written) {
		s.refusal = err
	}
	return err
}
