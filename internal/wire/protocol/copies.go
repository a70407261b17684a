package protocol

import "github.com/rivenmoor/chainstore/internal/format/cluster"

// CopyReport is what one server states about its copy of its chain's logs.
type CopyReport struct {
	Name        string
	Incarnation uint64
	Epoch       cluster.EpochID
	IsServing   bool
	// IsEpochConfirmed is true if the server has just confirmed that Epoch is the chain's latest.
	IsEpochConfirmed bool
	// MissingBytes is nil while unknown.
	MissingBytes *uint64
}

// CopyReport returns the part of h that ListCompleteCopies needs.
func (h *Heartbeat) CopyReport() CopyReport {
	return CopyReport{Name: h.Name, Incarnation: h.Incarnation, Epoch: h.Epoch, IsServing: h.IsServing, MissingBytes: h.MissingBytes}
}

// CopyReport returns the part of s that ListCompleteCopies needs.
func (s *ServerStatus) CopyReport() CopyReport {
	return CopyReport{
		Name: s.Name, Incarnation: s.Incarnation, Epoch: s.Projection.ID(), IsServing: s.IsServing, IsEpochConfirmed: s.IsEpochConfirmed, MissingBytes: s.MissingBytes,
	}
}

// IsFromMember reports whether r comes from a process that projection names, and that has adopted it.
func (r CopyReport) IsFromMember(projection *cluster.Projection) bool {
	return r.Epoch == projection.ID() && projection.HasProcess(r.Name, r.Incarnation)
}

// ListCompleteCopies defines a complete copy. It returns the servers that are proven to hold
// every committed byte: members of projection that lack nothing, provided that no newer epoch
// exists. reports has at most one entry per server. What is unknown counts as no copy.
func ListCompleteCopies(projection *cluster.Projection, reports []CopyReport) (names []string) {
	if !IsLatestEpoch(projection, reports) {
		return nil
	}
	for _, report := range reports {
		if report.IsFromMember(projection) && report.MissingBytes != nil && *report.MissingBytes == 0 {
			names = append(names, report.Name)
		}
	}
	return names
}

// IsLatestEpoch reports whether reports prove that no epoch follows projection. They do if a member has confirmed
// that, or if all members of a writable epoch still serve in it, because its successor requires one of them to be fenced.
func IsLatestEpoch(projection *cluster.Projection, reports []CopyReport) bool {
	servingCount := 0
	isConfirmed := false
	for _, report := range reports {
		if !report.IsFromMember(projection) {
			continue
		}
		if report.IsServing {
			servingCount++
		}
		isConfirmed = isConfirmed || report.IsEpochConfirmed
	}
	return isConfirmed || servingCount >= 2 && servingCount == len(projection.Members)
}

// CopiesResponse counts the complete copies of a chain.
type CopiesResponse struct {
	CopyCount int `json:"copy_count"`
	// UnreadableBytes is the least that a server lacks, if each that answers is known to lack bytes. It bounds what none of them has.
	UnreadableBytes uint64 `json:"unreadable_bytes,omitempty"`
	// UnreadableDigest identifies ranges that cover those bytes. It is empty while the answering server lacks more than another.
	UnreadableDigest string `json:"unreadable_digest,omitempty"`
	// MapVersion is that of the server's cluster map.
	MapVersion uint64 `json:"map_version"`
}
