package storage

// HighestStoredEpoch returns the last epoch of which recovery found a projection file, valid or
// not, or of which the store has a log. It does not block.
func (s *Store) HighestStoredEpoch() uint64 {
	highest := s.HighestListedEpoch()
	for _, log := range s.extents.ListLogs() {
		highest = max(highest, log.Number)
	}
	return highest
}
