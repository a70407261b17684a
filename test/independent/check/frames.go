package check

import (
	"slices"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// checkFrames requires that a read returns a prefix of a stream's frames, with all that were acknowledged
// before it, and that a restarted writer continues after those.
func (x *index) checkFrames(verdict *Verdict) {
	writersByPrefix := groupByName(x.byKind[history.Stream])
	readsByPrefix := groupByName(x.listSuccessful(history.CatFrames))
	for _, read := range x.listSuccessful(history.CatFrames) {
		writers := writersByPrefix[read.Name]
		isPrefix := len(writers) > 0 && len(read.Blobs) <= len(writers[0].Blobs) && slices.Equal(read.Blobs, writers[0].Blobs[:len(read.Blobs)])
		verdict.require(isPrefix, "the %d frames of %v are no prefix of those that were written", len(read.Blobs), read)
		// One clock timed the writers of a prefix and all reads but the read-back, which follows all load.
		acknowledgedCount := countAcknowledged(x.listEndedBefore(writers, read.Start.Add(x.ClockSkew)))
		verdict.require(len(read.Blobs) >= acknowledgedCount, "%v has %d frames, and omits some of %d acknowledged ones", read, len(read.Blobs), acknowledgedCount)
	}
	for _, writer := range x.byKind[history.Stream] {
		if writer.HasFirstFrame {
			earlier := x.listEndedBefore(writersByPrefix[writer.Name], writer.Start.Add(x.ClockSkew))
			verdict.require(writer.FirstFrame >= countAcknowledged(earlier), "%v continues with a frame that was acknowledged", writer)
		}
		isComplete := max(writer.FirstFrame, writer.AcknowledgedCount) == len(writer.Blobs)
		verdict.require(writer.Outcome != history.OK || isComplete, "%v succeeded without its last acknowledgment", writer)
		for _, readBack := range x.listSuccessful(history.ReadBack) {
			// The read-back of v0.5 has no name, and reads no frames.
			reads := readsByPrefix[writer.Name]
			isRead := len(reads) > 0 && !reads[len(reads)-1].Start.Before(readBack.Start)
			verdict.require(isRead || readBack.Name == "" || countAcknowledged(operations{writer}) == 0, "the read-back lacks the prefix of %v", writer)
		}
	}
}

// countAcknowledged returns the number of frames that writers have shown to be saved. A success covers those of its spool too.
func countAcknowledged(writers operations) (count int) {
	for _, writer := range writers {
		count = max(count, writer.AcknowledgedCount)
		if writer.Outcome == history.OK {
			count = len(writer.Blobs)
		}
	}
	return count
}
