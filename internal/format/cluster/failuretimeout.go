package cluster

import (
	"fmt"
	"time"
)

// The failure timeout is how long a member may be silent before its chain removes it. See journal/failure-timeout.md.
const (
	// DefaultFailureTimeout outlasts a pause of 2 s at full load.
	DefaultFailureTimeout = 3 * time.Second
	// MinFailureTimeout ends a silent failure after 0.3 to 0.6 s. It is not the default, because each longer pause then
	// costs three epochs. Use it if keyed appends cannot wait for seconds, and servers rarely pause.
	MinFailureTimeout = 300 * time.Millisecond
	// MaxFailureTimeout is what the time budget of P5 allows for detection.
	MaxFailureTimeout = 5 * time.Second
)

// FailureTimeout returns the operator's setting or the default. m may be nil.
func (m *Map) FailureTimeout() time.Duration {
	if m == nil || m.FailureTimeoutMilliseconds == 0 {
		return DefaultFailureTimeout
	}
	return time.Duration(m.FailureTimeoutMilliseconds) * time.Millisecond
}

// SetFailureTimeout stores timeout. The default is stored as no setting, which every supported release reads.
func (m *Map) SetFailureTimeout(timeout time.Duration) error {
	if err := validateFailureTimeout(timeout); err != nil {
		return err
	}
	m.FailureTimeoutMilliseconds = 0
	if timeout != DefaultFailureTimeout {
		m.FailureTimeoutMilliseconds = uint32(timeout.Milliseconds())
	}
	return nil
}

func validateFailureTimeout(timeout time.Duration) error {
	if timeout < MinFailureTimeout || timeout > MaxFailureTimeout || timeout%time.Millisecond != 0 {
		return fmt.Errorf("failure timeout is %v, expected a whole number of milliseconds from %v to %v", timeout, MinFailureTimeout, MaxFailureTimeout)
	}
	return nil
}
