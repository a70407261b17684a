package storage

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

const (
	usageCheckpointName   = "usage"
	salvageCheckpointName = "salvage"
	rateCheckpointName    = "rates"
)

// LoadUsageCheckpoint returns the latest totals of the usage counter, or nil.
func (s *Store) LoadUsageCheckpoint() []byte {
	_, checkpoint := s.loadCheckpoint(usageCheckpointName)
	return checkpoint
}

// SaveUsageCheckpoint supersedes the checkpoints with a lower number.
func (s *Store) SaveUsageCheckpoint(number uint64, checkpoint []byte) error {
	return s.saveCheckpoint(usageCheckpointName, number, checkpoint)
}

// LoadSalvageCheckpoint returns the latest record of the declared losses that this server has salvaged, or nil.
func (s *Store) LoadSalvageCheckpoint() (number uint64, checkpoint []byte) {
	return s.loadCheckpoint(salvageCheckpointName)
}

// SaveSalvageCheckpoint supersedes the checkpoints with a lower number.
func (s *Store) SaveSalvageCheckpoint(number uint64, checkpoint []byte) error {
	return s.saveCheckpoint(salvageCheckpointName, number, checkpoint)
}

// LoadRateCheckpoint returns the latest record of the chain's write rates, or nil.
func (s *Store) LoadRateCheckpoint() (number uint64, checkpoint []byte) {
	return s.loadCheckpoint(rateCheckpointName)
}

// SaveRateCheckpoint supersedes the checkpoints with a lower number.
func (s *Store) SaveRateCheckpoint(number uint64, checkpoint []byte) error {
	return s.saveCheckpoint(rateCheckpointName, number, checkpoint)
}

// loadCheckpoint returns the valid checkpoint with the highest number, or nil.
func (s *Store) loadCheckpoint(name string) (highestNumber uint64, checkpoint []byte) {
	for _, d := range s.disks.ListUsable() {
		var number uint64
		var payload []byte
		err := s.runOnDisk(d, func() error {
			number, payload = d.LoadCheckpoint(name)
			return nil
		})
		if err == nil && payload != nil && number >= highestNumber {
			highestNumber, checkpoint = number, payload
		}
	}
	return highestNumber, checkpoint
}

// saveCheckpoint stores checkpoint on the first 2 disks that take it, so that it survives the loss of one.
func (s *Store) saveCheckpoint(name string, number uint64, checkpoint []byte) (err error) {
	const copyCount = 2
	savedCount := 0
	for _, d := range s.disks.ListUsable() {
		if failure := s.runOnDisk(d, func() error { return d.SaveCheckpoint(name, number, checkpoint) }); failure != nil {
			err = errors.Join(err, failure)
			continue
		}
		savedCount++
		if savedCount == copyCount {
			return nil
		}
	}
	return err
}

// runOnDisk stops waiting for work if d hangs.
func (s *Store) runOnDisk(d *disk.Disk, work func() error) error {
	return s.disks.RunOnDisks([]*disk.Disk{d}, func(*disk.Disk) error { return work() })[0]
}
