package disk

import (
	"fmt"
)

// A disk is unread while it may hold more than recovery has found. Until a pass reads it
// without an error, its server cannot prove that it lacks a range.

// ListUnread returns the unread disks.
func (s *Set) ListUnread() []*Disk {
	return s.listDisks(func(d *Disk) bool { return d.readErrorCount > 0 })
}

// IsUnread reports whether d is in ListUnread.
func (d *Disk) IsUnread() bool { return d.evaluate(func(d *Disk) bool { return d.readErrorCount > 0 }) }

// StartRecoveryPass returns the usable disks, and marks the failed ones as unread.
func (s *Set) StartRecoveryPass() (usable []*Disk) {
	s.changeState(func() {
		for _, d := range s.disks {
			if d.isUsable() {
				usable = append(usable, d)
			} else if d.isPresent() && !d.isLost {
				s.markUnread(d)
			}
		}
	})
	return usable
}

// CheckRecoveryError marks d as unread, unless err is nil or proves absence.
func (d *Disk) CheckRecoveryError(err error) {
	if err == nil || IsAbsent(err) {
		return
	}
	d.set.changeState(func() {
		if d.readErrorCount == d.catalogErrorCount {
			d.set.logger.Error("recovery could not read a disk", "disk", d.ID, "error", err)
		}
		d.set.markUnread(d)
	})
}

// MarkUncataloged marks d as unread, because the catalog could not record one of its files.
func (d *Disk) MarkUncataloged() {
	d.set.changeState(func() {
		d.catalogErrorCount++
		d.set.markUnread(d)
	})
}

// markUnread needs changeState.
func (s *Set) markUnread(d *Disk) {
	d.readErrorCount++
	if d.readErrorCount == 1 {
		s.notifyOwner(s.config.Owner.OnUnread, d)
	}
}

// Reread calls read if d is usable, and ends its unread state unless an error was reported
// meanwhile. isReopening is true if d was missing at start-up.
func (d *Disk) Reread(read func(isReopening bool)) (err error) {
	var isGone, isUsable, isReopening bool
	var errorCount int
	d.set.withMutex(func() {
		isGone = d.isLost || !d.isPresent()
		isUsable = d.isUsable()
		isReopening = d.isReopening
		errorCount = d.readErrorCount
	})
	if isUsable {
		read(isReopening)
	}
	d.set.changeState(func() {
		if d.readErrorCount != errorCount || !isGone && !isUsable {
			err = fmt.Errorf("disk %s at %q has failed or was not read completely", d.ID, d.Path)
			return
		}
		d.readErrorCount = 0
		d.catalogErrorCount = 0
		d.isReopening = false
	})
	return err
}
