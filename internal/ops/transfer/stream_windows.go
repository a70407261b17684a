package transfer

// flushPendingSignals does nothing, because Windows starts a thread for each console event.
func flushPendingSignals() {}
