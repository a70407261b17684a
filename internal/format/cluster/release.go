package cluster

import "fmt"

// OldestSupportedRelease is the oldest release whose servers and commands work together with this one.
// Data of every release stays readable. CHANGELOG.md has the commit of each release.
const OldestSupportedRelease = "v0.6"

// OldestSupportedFormat is the newest format of the map that OldestSupportedRelease reads.
const OldestSupportedFormat = MirrorFormat

// CheckReaderFormat fails if the program called name, which reads formats up to readerFormat, is older than
// OldestSupportedRelease, or would ignore or drop a part of m. m may be nil.
func (m *Map) CheckReaderFormat(name string, readerFormat int) error {
	if readerFormat < OldestSupportedFormat {
		return NewUnsupportedReleaseError(name)
	}
	if m != nil && readerFormat < m.SelectFormat() {
		return fmt.Errorf("%s runs an earlier release, which cannot read format %d of the cluster map: upgrade it", name, m.SelectFormat())
	}
	return nil
}

// StateFormat returns m, or a copy whose MinimumFormat is its format if that follows HandoverFormat, so that it never falls again.
// A server that is asked to commit a map drops the fields that it does not know, but refuses such a MinimumFormat.
func (m *Map) StateFormat() *Map {
	if m.SelectFormat() <= HandoverFormat {
		return m
	}
	stated := *m
	stated.MinimumFormat = m.SelectFormat()
	return &stated
}

// NewUnsupportedReleaseError describes the program called name, which is older than OldestSupportedRelease.
func NewUnsupportedReleaseError(name string) error {
	return fmt.Errorf("%s runs a release before %s: upgrade it. Upgrade every server to %[2]s first, or stop all servers and start them with this release", name, OldestSupportedRelease)
}

// LogFormat says how the log of an epoch is written, and so how it must be recovered and sealed.
//
// Every member of the epoch and every later proposer must implement it. v0.5 ignores
// the value, and omits it from its own proposals. So an epoch may have a format after UnambiguousLog only once
// Map.SelectFormat excludes that release. A projection's envelope cannot exclude it, because its clients decode that too.
type LogFormat int

const (
	// ImitableLog is the format up to v0.4. A payload may be a valid batch for its position.
	ImitableLog LogFormat = 1
	// UnambiguousLog has no such payload.
	UnambiguousLog LogFormat = 2
	// MarkedLog is UnambiguousLog whose receipts follow a persist mark on every member, and no commit record.
	MarkedLog LogFormat = 3
	// LatestLogFormat is the newest format that this release reads and writes.
	LatestLogFormat = MarkedLog
)

// LogFormat returns the format of the epoch's log. Proposers up to v0.5 stated none.
// Its heads write UnambiguousLog, and were the first to report their log disks.
func (c *Configuration) LogFormat() LogFormat {
	switch {
	case c.StatedLogFormat != 0:
		return c.StatedLogFormat
	case len(c.LogDiskIDs[c.Head().Name]) > 0:
		return UnambiguousLog
	}
	return ImitableLog
}

// MayHaveImitations reports whether a payload in the epoch's log may be a valid batch for its position.
func (c *Configuration) MayHaveImitations() bool { return c.LogFormat() == ImitableLog }

// HasMarks reports whether the members of the epoch write persist marks.
func (c *Configuration) HasMarks() bool { return c.LogFormat() == MarkedLog }
