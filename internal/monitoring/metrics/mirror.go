package metrics

import "github.com/rivenmoor/chainstore/internal/wire/protocol"

// addMirror emits nothing without a mirror, and no lag while that is unknown.
func (s scrape) addMirror(mirror *protocol.MirrorStatus) {
	if mirror == nil {
		return
	}
	s.addGauge("mirror_silence_seconds", "Time since the mirror agent's last report.", mirror.SilenceSeconds)
	s.addGauge("mirror_failing", "1 if the agent reports a problem; `chainstore status` prints it.", convertBool(mirror.Problem != ""))
	s.addGauge("mirror_cluster_behind", "1 if the mirror has committed data that the cluster has lost.", convertBool(mirror.IsClusterBehind))
	s.addGauge("mirror_damaged_objects", "Damaged objects of the mirror that are not replaced yet.", float64(mirror.DamagedObjects))
	if mirror.Lag != nil {
		s.addGauge("mirror_unmirrored_bytes", "Committed bytes that the agent has not read back from the mirror.", float64(mirror.Lag.UnmirroredBytes))
		s.addGauge("mirror_lag_seconds", "Age of the oldest of those bytes.", mirror.Lag.Seconds)
	}
	if !mirror.AuditTime.IsZero() {
		s.addGauge("mirror_audit_timestamp_seconds", "Unix time at which the agent last finished an audit.", float64(mirror.AuditTime.Unix()))
	}
}
