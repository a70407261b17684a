package simulation

// This file runs stream writers, which are killed and lose power, and readers that check their frames (R29 to R32).

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/testing/spooltest"
)

const (
	// streamWindowBytes gives parts of up to 8 KiB.
	streamWindowBytes = 64 << 10
	streamSpoolBytes  = 128 << 10
	streamSpoolPath   = "/spool"
	frameIDBytes      = 8
	// maxFrameLatency applies while a single server pauses and another chain works.
	maxFrameLatency = time.Second
)

// instrument is a host that streams to its own prefix.
type instrument struct {
	prefix  string
	host    *network.Host
	process *scheduler.Process
	// disk is nil without a spool.
	disk *memoryfilesystem.FileSystem
	// stepsUntilFault, unless zero, counts down the operations of the spool.
	stepsUntilFault int
	isClaimed       bool
	// sources has one element with a spool, and otherwise one for each writer.
	sources []frameSource
	// follower has checked the frames of position.
	follower   frameChecker
	position   []byte
	isFinished bool
	// acknowledgmentTimes is indexed by frame, and empty unless the profile limits the latency.
	acknowledgmentTimes []time.Duration
}

// frameSource counts the frames that share one numbering.
type frameSource struct {
	writtenCount, acknowledgedCount int
}

// streamState is the state of all streams.
type streamState struct {
	instruments []*instrument
	events      eventState
	isStopping  bool
	readerCount int
}

// generateFrame returns a frame that is empty, shares a part, has several parts or exceeds the window. Only source 0 has empty ones.
func generateFrame(source, number int) []byte {
	random := rand.NewChaCha8([32]byte{byte(source), byte(number), byte(number >> 8)})
	sizes := []int{0, 8, 8, 8, 100, 100, 100, 100, 100, 1000, 1000, 1000, 3000, 3000, 9000, 20_000}
	sizeBytes := sizes[random.Uint64()%uint64(len(sizes))]
	if number%50 == 20 {
		sizeBytes = streamWindowBytes + 1
	}
	if sizeBytes == 0 && source == 0 {
		return nil
	}
	frame := make([]byte, max(sizeBytes, frameIDBytes))
	_, _ = random.Read(frame) // It never fails.
	binary.LittleEndian.PutUint64(frame, uint64(source)<<32|uint64(number))
	return frame
}

func (s *simulation) startStreams() error {
	for index := range s.profile.instrumentCount {
		i := &instrument{prefix: fmt.Sprint("frames/", index), host: s.network.AddHost(fmt.Sprint("instrument-", index)), position: []byte(`{"version":1}`)}
		if index == 0 || s.DrawBool(0.3) {
			i.disk = memoryfilesystem.New()
			i.disk.Hook = func(operation memoryfilesystem.Operation, _ string) error { return s.interceptSpool(i, operation) }
			i.sources = []frameSource{{}}
		}
		s.streams.instruments = append(s.streams.instruments, i)
		s.startInstrument(i)
		for _, read := range []func(*client.Client, *instrument){s.followFrames, s.catFrames} {
			if err := s.startStreamClient(func(store *client.Client) { read(store, i) }); err != nil {
				return err
			}
		}
	}
	if s.profile.instrumentCount == 0 {
		return nil
	}
	return s.startObjectEvents()
}

// startStreamClient repeats step with a client of its own until the streams stop.
func (s *simulation) startStreamClient(step func(*client.Client)) error {
	host, err := s.newClient(fmt.Sprint("reader-", s.streams.readerCount), s.profile.clientTimeout)
	if err != nil {
		return err
	}
	s.streams.readerCount++
	s.control.Go(func() {
		for ; !s.streams.isStopping; s.Sleep(s.DrawDuration(0, 4*time.Second)) {
			step(host.client)
		}
		s.streams.readerCount--
	})
	return nil
}

// startInstrument starts a process that opens another stream after each failure.
func (s *simulation) startInstrument(i *instrument) {
	i.process = s.NewProcess(i.host.Address)
	config := newClientConfig(s.profile.clientTimeout, i.process, i.host)
	i.process.Go(func() {
		store, err := client.New(config)
		if err != nil {
			s.failf("%w", err)
			return
		}
		for err = s.writeFrames(store, i); err != nil; err = s.writeFrames(store, i) {
			s.counters["stream: writer failed"]++
			s.tracef("the stream of %s fails: %v", i.prefix, err)
			if !errors.Is(err, client.ErrNoSpace) && !errors.Is(err, client.ErrUnavailable) {
				s.failf("the stream of %s fails: %w", i.prefix, err)
			}
			s.Sleep(time.Second)
		}
		i.isFinished = true
	})
}

// writeFrames runs one stream until the streams stop.
func (s *simulation) writeFrames(store *client.Client, i *instrument) error {
	ctx, source := context.Background(), 0
	writeTimes := map[int]time.Duration{}
	config := client.StreamConfig{WindowBytes: streamWindowBytes, SpoolBytes: streamSpoolBytes}
	config.OnAcknowledgment = func(frames []client.Acknowledgment) error {
		for _, frame := range frames {
			s.checkAcknowledgment(&i.sources[source], frame, generateFrame(source, int(frame.Frame)), writeTimes[int(frame.Frame)])
			if s.profile.limitsFrameLatency {
				i.acknowledgmentTimes = append(i.acknowledgmentTimes, s.Now())
			}
		}
		return nil
	}
	if i.disk != nil {
		ctx = spool.InjectDirectory(ctx, spooltest.Directory{FileSystem: i.disk, Path: streamSpoolPath})
		config.SpoolDirectory = streamSpoolPath
	}
	stream, err := store.OpenStream(ctx, i.prefix, config)
	if err != nil {
		return err
	}
	if i.disk == nil {
		source = len(i.sources)
		i.sources = append(i.sources, frameSource{})
	}
	number := int(stream.NextFrame())
	if counts := i.sources[source]; number < counts.acknowledgedCount || number > counts.writtenCount {
		s.failf("R32: %s continues with frame %d after %+v", i.prefix, number, counts)
	}
	for ; err == nil && !s.streams.isStopping; number++ {
		i.sources[source].writtenCount = max(i.sources[source].writtenCount, number+1)
		writeTimes[number] = s.Now()
		err = stream.WriteFrame(generateFrame(source, number))
		if s.DrawBool(0.15) {
			s.Sleep(s.DrawDuration(0, 2*time.Second))
		}
	}
	return cmp.Or(err, stream.Close())
}

// checkAcknowledgment requires that frame follows an acknowledged one, and that a server has sent each of its receipts.
func (s *simulation) checkAcknowledgment(source *frameSource, frame client.Acknowledgment, expected []byte, writeTime time.Duration) {
	s.counters["stream: frame acknowledged"]++
	if int(frame.Frame) > source.acknowledgedCount {
		s.failf("R29: frame %d is acknowledged before frame %d", frame.Frame, source.acknowledgedCount)
	}
	source.acknowledgedCount = max(source.acknowledgedCount, int(frame.Frame)+1)
	for _, receipt := range frame.Receipts {
		if receipt.Copies < 2 || int(receipt.Length) > len(expected) || client.ComputeChecksum(expected[:receipt.Length]) != receipt.Checksum {
			s.failf("R29: frame %d has the receipt %+v of other bytes", frame.Frame, receipt)
			return
		}
		expected = expected[receipt.Length:]
	}
	if len(expected) > 0 {
		s.failf("R29: the receipts of frame %d lack %d bytes", frame.Frame, len(expected))
	}
	if latency := s.Now() - writeTime; s.profile.limitsFrameLatency {
		s.counters["stream: latency checked"]++
		if latency > maxFrameLatency {
			s.failf("frame %d took %v, although only one server paused", frame.Frame, latency)
		}
	}
}

// interceptSpool is the hook of the disk of i. Its fault stops the process before the operation, or fails that.
func (s *simulation) interceptSpool(i *instrument, operation memoryfilesystem.Operation) error {
	s.ExitIfKilled()
	s.Sleep(s.DrawDuration(0, s.profile.maxDiskLatency/10))
	if i.stepsUntilFault == 0 {
		return nil
	}
	if i.stepsUntilFault--; i.stepsUntilFault > 0 {
		return nil
	}
	s.counters["stream: fault before the spool's "+string(operation)]++
	if s.DrawBool(0.2) {
		return syscall.EIO
	}
	s.stopInstrument(i)
	s.ExitIfKilled()
	return nil
}

func (s *simulation) stopInstrument(i *instrument) {
	isPowerLoss := s.DrawBool(0.5)
	s.tracef("the writer of %s stops: power_loss=%t", i.prefix, isPowerLoss)
	if isPowerLoss {
		i.host.PowerOff()
	}
	process := i.process
	i.process = nil
	i.host.CloseSockets()
	if i.disk != nil && isPowerLoss {
		i.disk.Crash(s.Random)
	} else if i.disk != nil {
		i.disk.Restart()
	}
	process.Kill()
}

var instrumentFault = fault{name: "restart of a stream writer", inject: func(s *simulation, _ *machine) {
	i := pick(s.Scheduler, s.streams.instruments...)
	if i.isClaimed {
		return
	}
	i.isClaimed = true
	if i.disk != nil && s.DrawBool(0.8) {
		i.stepsUntilFault = 1 + s.Random.IntN(30)
		for end := s.Now() + 2*time.Second; i.stepsUntilFault > 0 && s.Now() < end && s.holdFor(pollInterval); {
		}
		i.stepsUntilFault = 0
	}
	if i.process != nil {
		s.stopInstrument(i)
	}
	s.holdFor(s.DrawDuration(0, pick(s.Scheduler, 10*time.Millisecond, 2*time.Second)))
	s.startInstrument(i)
	i.isClaimed = false
}}

// frameChecker requires that the frames of each source are a prefix of what it wrote, or after an omission a subsequence.
type frameChecker struct {
	nextNumbers map[int]int
	// firstOmitted has, by source, the number of the first frame that is missing before a later one.
	firstOmitted map[int]int
	hasOmission  bool
}

func (c *frameChecker) allowOmissions() client.CatOption {
	return client.ReportOmissions(func(error) { c.hasOmission = true })
}

func (c *frameChecker) checkFrame(i *instrument, blob client.Blob) error {
	if c.nextNumbers == nil {
		c.nextNumbers, c.firstOmitted = map[int]int{}, map[int]int{}
	}
	var id [frameIDBytes]byte
	copy(id[:], blob.Data)
	source := int(binary.LittleEndian.Uint32(id[4:]))
	expected := c.nextNumbers[source]
	for c.hasOmission && source < len(i.sources) && expected < i.sources[source].writtenCount && !bytes.Equal(blob.Data, generateFrame(source, expected)) {
		if _, hasGap := c.firstOmitted[source]; !hasGap {
			c.firstOmitted[source] = expected
		}
		expected++
	}
	if source >= len(i.sources) || expected >= i.sources[source].writtenCount || !bytes.Equal(blob.Data, generateFrame(source, expected)) {
		return fmt.Errorf("R30: a reader of %s got %d bytes that start with %x, expected frame %d of source %d", i.prefix, len(blob.Data), id, expected, source)
	}
	c.nextNumbers[source] = expected + 1
	return nil
}

func (c *frameChecker) checkComplete(prefix string, sources []frameSource) error {
	for source, counts := range sources {
		actual, hasGap := c.firstOmitted[source]
		if !hasGap {
			actual = c.nextNumbers[source]
		}
		if actual < counts.acknowledgedCount {
			return fmt.Errorf("R30: a read of %s has %d frames of source %d, of which %d were acknowledged before it", prefix, actual, source, counts.acknowledgedCount)
		}
	}
	return nil
}

// readFrames checks frames until Cat ends, and returns its error. Only one that says that a receipt is lost is a violation.
func (s *simulation) readFrames(ctx context.Context, store *client.Client, i *instrument, checker *frameChecker, position *client.Position, options ...client.CatOption) error {
	acknowledged := slices.Clone(i.sources)
	// A follower is current once it returns the last acknowledged frame.
	isCurrent := false
	for blob, err := range store.Cat(ctx, i.prefix, append(options, client.ResumeFrom(position))...) {
		if errors.Is(err, client.ErrChecksumMismatch) || errors.Is(err, client.ErrDataLost) && strings.Contains(err.Error(), "had a receipt") {
			s.failf("R31: a reader of %s fails: %w", i.prefix, err)
		}
		if err != nil {
			return err
		}
		if err := checker.checkFrame(i, blob); err != nil {
			s.failf("%w", err)
		}
		position.Add(blob)
		number := checker.nextNumbers[0] - 1
		if s.profile.limitsFrameLatency && isCurrent && len(options) > 0 && number < len(i.acknowledgmentTimes) {
			s.counters["stream: lag checked"]++
			if lag := s.Now() - i.acknowledgmentTimes[number]; lag > maxFrameLatency {
				s.failf("a follower got frame %d after %v, although only one server paused", number, lag)
			}
		}
		isCurrent = isCurrent || number+1 >= len(i.acknowledgmentTimes)
		s.counters["stream: frame read"]++
		if !s.streams.isStopping && len(options) > 0 && s.DrawBool(0.03) {
			return context.Canceled
		}
	}
	if err := checker.checkComplete(i.prefix, acknowledged); err != nil {
		s.failf("%w", err)
	}
	s.counters["stream: complete read checked"]++
	return nil
}

func (s *simulation) catFrames(store *client.Client, i *instrument) {
	_ = s.readFrames(context.Background(), store, i, &frameChecker{}, &client.Position{}) // A fault may refuse it.
}

// followFrames resumes the follower of i for a while.
func (s *simulation) followFrames(store *client.Client, i *instrument) {
	ctx, cancel := context.WithCancel(context.Background())
	s.After(s.DrawDuration(0, 8*time.Second), cancel)
	_ = s.resumeFollower(ctx, store, i, client.Follow())
}

func (s *simulation) resumeFollower(ctx context.Context, store *client.Client, i *instrument, options ...client.CatOption) error {
	var position client.Position
	if err := json.Unmarshal(i.position, &position); err != nil {
		s.failf("%w", err)
	}
	s.counters["stream: follower resumed"]++
	err := s.readFrames(ctx, store, i, &i.follower, &position, options...)
	i.position, _ = json.Marshal(position) // Every position has an encoding.
	return err
}

func (s *simulation) checkStreamsEnded() error {
	if s.streams.readerCount > 0 || slices.ContainsFunc(s.streams.instruments, func(i *instrument) bool { return !i.isFinished }) {
		return errors.New("a stream or its reader has not ended")
	}
	return nil
}

// endsAtLostPart reports whether err is due to a part of i that was only in lost batches. A writer with a spool sends such a part again.
func (s *simulation) endsAtLostPart(i *instrument, err error) bool {
	if i.disk != nil || !errors.Is(err, client.ErrDataLost) || client.HasUnidentifiedLoss(err) {
		return false
	}
	isIntact := map[record.RequestID]bool{}
	for _, copies := range s.records.byIdentity {
		for _, r := range copies {
			if prefix, _ := record.SplitFileName(r.Name); prefix == i.prefix {
				isIntact[r.Request] = isIntact[r.Request] || !s.isMarkedLoss(r.batch) && s.isVisibleBatch(r.batch)
			}
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(s.records.byIdentity)), func(copies []loggedRecord) bool {
		hasIntactCopy, isPart := isIntact[copies[0].Request]
		return isPart && !hasIntactCopy && slices.ContainsFunc(copies, func(r loggedRecord) bool { return s.isMarkedLoss(r.batch) })
	})
}

// isVisibleBatch reports whether id is in the latest log of its chain, or below the seal of an earlier one.
func (s *simulation) isVisibleBatch(id batchID) bool {
	latest := s.registry.findLatestProjection(s.registry.projections[id.log].Chain)
	seal, isAncestor := s.registry.findSealAt(latest, id.log)
	return id.log == latest.ID() || isAncestor && id.logRange.End <= seal.Length
}

// checkStreams follows the recovery. Each spool must be empty by then, so all its frames are readable.
func (s *simulation) checkStreams(auditor *clientHost) error {
	hasWaiver := len(s.markedLosses) > 0 || slices.ContainsFunc(s.registry.clusterMap.Chains, func(c cluster.Chain) bool { return len(c.WaivedEpochs) > 0 })
	for _, i := range s.streams.instruments {
		ctx := context.Background()
		err := cmp.Or(s.resumeFollower(ctx, auditor.client, i), s.readFrames(ctx, auditor.client, i, &frameChecker{}, &client.Position{}))
		if client.HasUnidentifiedLoss(err) && hasWaiver || s.endsAtLostPart(i, err) {
			// No waived end or batch had a receipt, so every acknowledged frame precedes the gap at which this read may fail.
			s.counters["stream: read after a waiver"]++
			checker := &frameChecker{}
			if err = s.readFrames(ctx, auditor.client, i, checker, &client.Position{}, client.AllowIncomplete()); client.HasUnidentifiedLoss(err) || s.endsAtLostPart(i, err) {
				err = checker.checkComplete(i.prefix, i.sources)
			}
		}
		if err != nil {
			return fmt.Errorf("read the frames of %s: %w", i.prefix, err)
		}
		if i.disk != nil && !isSpoolEmpty(i.disk.ListFiles(streamSpoolPath)) {
			return fmt.Errorf("R32: the spool of %s keeps %q", i.prefix, i.disk.ListFiles(streamSpoolPath))
		}
	}
	return s.checkObjectEvents(auditor.client)
}

// isSpoolEmpty reports whether paths has at most the marks, one segment and one tombstone.
func isSpoolEmpty(paths []string) bool {
	if slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, "deleted-") }) {
		return len(paths) <= 3
	}
	return len(paths) <= 2
}
