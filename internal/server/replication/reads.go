package replication

// MayServeBytes reports whether this member is the tail or precedes it. The watermark reaches
// such a member no sooner than the tail, so the tail never denies bytes that are visible here.
// It reaches a repairing member behind the tail sooner.
func (r *Replica) MayServeBytes() bool {
	return r.Index <= r.Projection.FindMember(r.Projection.Tail().Name)
}
