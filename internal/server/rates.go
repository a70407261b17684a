package server

import "time"

// rateCheckpointInterval bounds the rates that a crash loses. The peak of a day is saved at once.
const rateCheckpointInterval = time.Minute

// runRateCheckpoints loads the write rates of earlier processes, and then saves the current ones until the server stops.
func (s *Server) runRateCheckpoints() {
	meter := &s.manager.Peaks
	number, encoded := s.store.LoadRateCheckpoint()
	meter.MergeCheckpoint(encoded)
	var savedCount uint64
	for !s.tasks.IsStopped() {
		if changeCount := meter.ChangeCount(); changeCount != savedCount {
			number++
			if err := s.store.SaveRateCheckpoint(number, meter.EncodeCheckpoint()); err != nil {
				s.config.Logger.Warn("saving the write rates failed", "error", err)
			}
			savedCount = changeCount
		}
		s.manager.PeakSignal.Wait(s.tasks.Context(), rateCheckpointInterval)
	}
}
