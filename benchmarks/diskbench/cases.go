//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/test/harddisk"
)

// appendRate is the peak load of one chain, about 100 MB/s.
const appendRate = 7500

type benchmarkCase struct {
	description string
	run         func(*testbed) error
}

func defineCase(description string, disks layout, run func(*testbed) error) benchmarkCase {
	return benchmarkCase{description, func(t *testbed) error {
		disks.hardDiskCount = cmp.Or(*diskCountFlag, disks.hardDiskCount)
		if err := t.startCluster(disks); err != nil {
			return err
		}
		return run(t)
	}}
}

var fourDisks = layout{hardDiskCount: 4}

var cases = map[string]benchmarkCase{
	"ingest":       defineCase("7,500 appends/s", fourDisks, runIngest),
	"saturated":    defineCase("appends in a closed loop", fourDisks, runSaturatedIngest),
	"no-ssd":       defineCase("7,500 appends/s with the log on one of the 4 hard disks", layout{hardDiskCount: 4, hasHardLogDisk: true}, runIngestTwice),
	"cat":          defineCase("one reader of whole prefixes", fourDisks, func(t *testbed) error { return runCat(t, 1) }),
	"readers":      defineCase("1, 16 and 256 readers of different prefixes", fourDisks, func(t *testbed) error { return runCat(t, 1, 16, 256) }),
	"get":          defineCase("read of one large object", fourDisks, runGet),
	"random-reads": defineCase("random 4 KiB reads, alone and beside 16 readers", fourDisks, runRandomReads),
	"beside":       defineCase("7,500 appends/s, alone and beside each load of -beside", fourDisks, func(t *testbed) error { return runBeside(t, appendRate) }),
	"beside-no-archive": defineCase("the same at 2,000 appends/s without archive disks", layout{hardDiskCount: 4, hasNoArchive: true},
		func(t *testbed) error { return runBeside(t, 2000) }),
	"repair":        defineCase("return of a server that lacks data, under 7,500 appends/s", fourDisks, runRepair),
	"no-ssd-repair": defineCase("the same with the log on one of the 4 hard disks", layout{hardDiskCount: 4, hasHardLogDisk: true}, runRepair),
	"disk-loss-4":   defineCase("rebuild of one of 4 hard disks", fourDisks, runHardDiskLoss),
	"disk-loss-8":   defineCase("rebuild of one of 8 hard disks", layout{hardDiskCount: 8}, runHardDiskLoss),
	"archive-loss":  defineCase("rebuild of all 8 hard disks of a server", layout{hardDiskCount: 8}, runArchiveLoss),
	"log-loss":      defineCase("rebuild of the log disk", fourDisks, runLogDiskLoss),
	"scrub":         defineCase("rates of scrubbing and verify, and the cost of one damaged byte", fourDisks, runScrub),
	"scrub-restart": defineCase("bytes that one pass of the scrubbers reads if a restart interrupts it", fourDisks, runScrubRestart),
	"memory":        defineCase("peak memory under saturated ingest", fourDisks, runSaturatedIngest),
}

func getDuration() time.Duration { return applyScale(*durationFlag, time.Minute) }

func getDataSize() int64 { return applyScale(*dataSizeFlag, 16<<30) }

// prepareDataSet writes the data set and waits until it is archived.
func (t *testbed) prepareDataSet() (*dataSet, error) {
	data, err := t.writeDataSet(getDataSize())
	if err != nil {
		return nil, err
	}
	return data, t.restartAndSettle()
}

// restartAndSettle also waits until the servers have stopped verifying the packs whose
// segments the restart left behind.
func (t *testbed) restartAndSettle() error {
	// With its delays disabled, a busy emulator transfers far more than the scrubbers read.
	const interval, maxScrubbedBytes = 500 * time.Millisecond, 120 << 20
	if err := t.restartServers(); err != nil {
		return err
	}
	previousBytes := int64(-maxScrubbedBytes)
	return t.waitUntil(setupTimeout, func() error {
		time.Sleep(interval)
		states, err := t.disks.setTiming(false)
		var readBytes int64
		for _, state := range states {
			readBytes += state.Counters.ReadBytes
		}
		recentBytes := readBytes - previousBytes
		previousBytes = readBytes
		if err == nil && recentBytes >= maxScrubbedBytes {
			return fmt.Errorf("the servers read %d bytes in %v", recentBytes, interval)
		}
		return err
	})
}

func runIngest(t *testbed) error {
	result, err := t.measureAppends(appendRate, applyScale(*durationFlag, 3*time.Minute), runNoLoad)
	if err != nil {
		return err
	}
	return t.printResult("appends", result)
}

// runIngestTwice measures a new server, and then one whose log overwrites the segments that the first step has freed.
func runIngestTwice(t *testbed) error {
	if err := runIngest(t); err != nil {
		return err
	}
	t.keepsPageCache = true
	result, err := t.measureAppends(appendRate, applyScale(*durationFlag, 3*time.Minute), runNoLoad)
	if err != nil {
		return err
	}
	return t.printResult("later-appends", result)
}

// measureArchiveRate returns the sustained rate, because the log disk absorbs a burst. It skips the first third, in which the
// first packs fill. A disk alternates between writing a pack and reading it back, so the rate is the mean of both.
func (t *testbed) measureArchiveRate(ctx context.Context) (figures, error) {
	sleep(ctx, getDuration()/3)
	before, start, beforeError := t.measureArchiverBytes()
	<-ctx.Done()
	after, end, afterError := t.measureArchiverBytes()
	return figures{"archive_mb_per_s": float64(after-before) / 2 / serverCount / 1e6 / end.Sub(start).Seconds()}, errors.Join(beforeError, afterError)
}

// measureArchiverBytes returns what the hard disks have transferred, less what the scrubbers have read from them.
func (t *testbed) measureArchiverBytes() (sizeBytes int64, sampleTime time.Time, err error) {
	status, statusError := t.fetchStatus()
	states, err := t.disks.setTiming(true)
	for _, state := range states {
		sizeBytes += state.Counters.WrittenBytes + state.Counters.ReadBytes
	}
	// The counters include the log disks, so this subtracts up to 10 MB/s too much.
	for _, report := range status.Servers {
		sizeBytes -= report.Counters.ScrubbedBytes
	}
	return sizeBytes, time.Now(), errors.Join(err, statusError)
}

func sumWrittenBytes(states []diskState) (sizeBytes int64) {
	for _, state := range states {
		sizeBytes += state.Counters.WrittenBytes
	}
	return sizeBytes
}

func runSaturatedIngest(t *testbed) error {
	work := runNoLoad
	if t.hasArchive {
		work = t.measureArchiveRate
	}
	result, err := t.measureAppends(0, getDuration(), work)
	if err != nil {
		return err
	}
	if !t.hasArchive {
		return t.printResult("appends", result)
	}
	// Timing stays enabled, so that the counters include every archive write of the run.
	if _, err := t.disks.setTiming(true); err != nil {
		return err
	}
	// A restart would discard the packs that are being written, and count their bytes twice.
	restartError := t.waitUntil(setupTimeout, func() error {
		status, err := t.fetchStatus()
		if err == nil && status.getUnarchivedBytes() >= applyScale(*packSizeFlag, 4<<30) {
			return errors.New("a full window is not archived yet")
		}
		return err
	})
	restartError = errors.Join(restartError, t.restartServers())
	states, err := t.disks.setTiming(false)
	if restartError == nil {
		result["archive_bytes_per_payload_byte"] = float64(sumWrittenBytes(states)) / serverCount / result.getNumber("appended_bytes")
	}
	return errors.Join(err, restartError, t.printResult("appends", result))
}

func runCat(t *testbed, readerCounts ...int) error {
	// Many readers should finish the data set, so that nothing is in flight at the end. One needs only a sample.
	singleReaderDuration := min(getDuration(), 15*time.Second)
	data, err := t.prepareDataSet()
	if err != nil {
		return err
	}
	for index, readerCount := range readerCounts {
		// A restart drops the servers' caches and the reads that the previous step left queued.
		if index > 0 {
			if err := t.restartServers(); err != nil {
				return err
			}
		}
		duration := getDuration()
		if readerCount == 1 {
			duration = singleReaderDuration
		}
		if err := t.report(fmt.Sprint("readers-", readerCount), duration, t.newCatLoad(data, readerCount)); err != nil {
			return err
		}
	}
	return t.report("cat-command", singleReaderDuration, t.newCatCommandLoad(data))
}

func runGet(t *testbed) error {
	newGetLoad, err := t.writeObject(getDataSize())
	if err != nil {
		return err
	}
	if err := t.restartAndSettle(); err != nil {
		return err
	}
	for _, step := range []struct {
		name     string
		download downloader
	}{{"get", downloadWithClient}, {"get-command", t.downloadWithCommand}, {"get-http", t.downloadWithHTTP}} {
		if err := t.report(step.name, getDuration(), newGetLoad(step.download)); err != nil {
			return err
		}
	}
	return nil
}

func runRandomReads(t *testbed) error {
	data, err := t.prepareDataSet()
	if err != nil {
		return err
	}
	result, err := t.measure(getDuration(), t.newRandomReadLoad(data))
	if err != nil {
		return err
	}
	result["seeks_per_read"] = float64(result["disks"].(harddisk.Counters).SeekCount) / result.getNumber("reads")
	if err := t.printResult("alone", result); err != nil {
		return err
	}
	return t.report("beside-readers-16", getDuration(), func(ctx context.Context) (figures, error) {
		var scans figures
		var group errgroup.Group
		group.Go(func() (err error) {
			scans, err = t.repeatLoad(t.newCatLoad(data, 16))(ctx)
			return err
		})
		result, err := t.newRandomReadLoad(data)(ctx)
		err = errors.Join(err, group.Wait())
		result["scan_mb_per_s"] = scans["read_mb_per_s"]
		for _, name := range []string{"failed_reads", "mismatches"} {
			result[name] = result.getNumber(name) + scans.getNumber(name)
		}
		return result, err
	})
}

func runBeside(t *testbed, rate int) error {
	names := strings.Split(*besideLoads, ",")
	data, err := t.writeDataSet(getDataSize())
	if err != nil {
		return err
	}
	loads := map[string]load{
		"alone": runNoLoad, "repair": t.runRecovery, "admitted-repair": t.waitForRecovery,
		"verify": t.repeatLoad(t.runVerify), "random-reads": t.newRandomReadLoad(data),
		"cat": t.repeatLoad(t.newCatLoad(data, 1)), "readers-16": t.repeatLoad(t.newCatLoad(data, 16)), "readers-256": t.repeatLoad(t.newCatLoad(data, 256)),
	}
	if slices.Contains(names, "get") {
		newGetLoad, err := t.writeObject(getDataSize() / 2)
		if err != nil {
			return err
		}
		loads["get"] = t.repeatLoad(newGetLoad(downloadWithClient))
	}
	// A backlog adds blobs to the prefixes, which the readers would count as mismatches.
	isRepair := func(name string) bool { return strings.HasSuffix(name, "repair") }
	if first := slices.IndexFunc(names, isRepair); first >= 0 && !isRepair(names[len(names)-1]) {
		return fmt.Errorf("-beside has %q before other loads, expected it after them", names[first])
	}
	var baselineMilliseconds float64
	for _, name := range append([]string{"alone"}, names...) {
		if loads[name] == nil {
			return fmt.Errorf("-beside has the unknown load %q", name)
		}
		err := t.restartServers()
		if err == nil && isRepair(name) {
			err = t.createBacklog()
		}
		if err == nil && name == "admitted-repair" {
			err = t.admitFailedServer()
		}
		if err != nil {
			return err
		}
		result, err := t.measureAppends(rate, getDuration(), loads[name])
		if err != nil {
			return err
		}
		if name == "alone" {
			baselineMilliseconds = result.getNumber("p99_ms")
		}
		result["p99_ratio"] = result.getNumber("p99_ms") / baselineMilliseconds
		if err := t.printResult(name, result); err != nil {
			return err
		}
	}
	return nil
}

// getFailedServer returns the server that the cases stop and damage.
func (t *testbed) getFailedServer() *server { return t.servers[serverCount-1] }

// createBacklog stops a server and appends the data that it will lack.
func (t *testbed) createBacklog() error {
	stopServers(t.getFailedServer())
	_, err := t.writeDataSet(applyScale(*dataSizeFlag, 10e9))
	return err
}

// admitFailedServer starts the stopped server, and waits for the epoch change that admits it.
// Timing stays enabled, so that most of its backlog remains.
func (t *testbed) admitFailedServer() error {
	if _, err := t.disks.setTiming(true); err != nil {
		return err
	}
	if err := t.startServer(t.getFailedServer()); err != nil {
		return err
	}
	return t.waitUntil(setupTimeout, func() error {
		status, err := t.fetchStatus()
		if err == nil && len(status.Chains[0].Members) < serverCount {
			return errors.New("the server is not a member yet")
		}
		return err
	})
}

// runRecovery starts the stopped server, and waits until the chain is complete.
func (t *testbed) runRecovery(ctx context.Context) (figures, error) {
	if err := t.startServer(t.getFailedServer()); err != nil {
		return nil, err
	}
	return t.measureRecovery(ctx, 0), nil
}

// waitForRecovery is runRecovery for a server that is already repairing.
func (t *testbed) waitForRecovery(ctx context.Context) (figures, error) {
	status, err := t.fetchStatus()
	return t.measureRecovery(ctx, status.getCounters(t.getFailedServer().Name).RepairedBytes), err
}

func (t *testbed) measureRecovery(ctx context.Context, initialBytes int64) figures {
	node := t.getFailedServer()
	start := time.Now()
	// The first and the last sample with progress exclude the server's start and its promotion.
	var firstBytes, repairedBytes int64
	var firstTime, lastTime time.Time
	isComplete := false
	for !isComplete && sleep(ctx, pollInterval) {
		// A failed request omits one sample.
		if status, err := t.fetchStatus(); err == nil {
			if current := status.getCounters(node.Name).RepairedBytes - initialBytes; current > repairedBytes {
				repairedBytes, lastTime = current, time.Now()
			}
			if firstBytes == 0 {
				firstBytes, firstTime = repairedBytes, lastTime
			}
			isComplete = status.isComplete()
		}
	}
	seconds := time.Since(start).Seconds()
	return figures{
		"is_complete": isComplete, "repair_s": seconds, "repaired_bytes": repairedBytes, "repair_mb_per_s": float64(repairedBytes) / 1e6 / seconds,
		"transfer_mb_per_s": float64(repairedBytes-firstBytes) / 1e6 / lastTime.Sub(firstTime).Seconds(),
	}
}

func runRepair(t *testbed) error {
	if err := t.createBacklog(); err != nil {
		return err
	}
	result, err := t.measureAppends(appendRate, getDuration(), t.runRecovery)
	if err != nil {
		return err
	}
	return t.printResult("repair", result)
}

func runHardDiskLoss(t *testbed) error {
	if _, err := t.prepareDataSet(); err != nil {
		return err
	}
	return t.replaceDisk(t.getFailedServer().getHardDisks())
}

func runArchiveLoss(t *testbed) error {
	if _, err := t.prepareDataSet(); err != nil {
		return err
	}
	stopServers(t.getFailedServer())
	return t.rebuildDirectories(t.getFailedServer().getHardDisks())
}

func runLogDiskLoss(t *testbed) error {
	if !t.hasArchive {
		log.Print("log-loss is skipped: it needs archive disks")
		return nil
	}
	if _, err := t.prepareDataSet(); err != nil {
		return err
	}
	if _, err := t.writeDataSet(applyScale(*packSizeFlag, 4<<30) / 4); err != nil {
		return err
	}
	return t.replaceDisk(t.getFailedServer().DataDirectories)
}

// replaceDisk rebuilds the fullest of the failed server's directories.
func (t *testbed) replaceDisk(directories []string) error {
	stopServers(t.getFailedServer())
	directory, err := findFullestDirectory(directories)
	if err != nil {
		return err
	}
	return t.rebuildDirectories([]string{directory})
}

// rebuildDirectories empties directories of the stopped server, measures the rebuild, and verifies the replicas.
func (t *testbed) rebuildDirectories(directories []string) error {
	var lostBytes int64
	for _, directory := range directories {
		sizeBytes, err := sumFileBytes(directory)
		if err := errors.Join(err, localcluster.EmptyDirectory(directory)); err != nil {
			return err
		}
		lostBytes += sizeBytes
	}
	result, err := t.measure(4*getDuration(), t.runRecovery)
	if err != nil {
		return err
	}
	result["lost_bytes"] = lostBytes
	if result["is_complete"] == true {
		verification, err := t.runVerify(context.Background())
		if err != nil {
			return err
		}
		result["damaged_bytes"], result["failed_reads"] = verification["damaged_bytes"], verification["failed_reads"]
	}
	return t.printResult("rebuild", result)
}

func runScrub(t *testbed) error {
	// A server's 1.5 PB are on 80 disks.
	const fullDiskMegabytes, secondsPerDay = 1.5e9 / 80, 86400
	if _, err := t.prepareDataSet(); err != nil {
		return err
	}
	node := t.getFailedServer()
	diskCount := float64(len(node.getHardDisks()))
	err := t.report("background", getDuration(), func(ctx context.Context) (figures, error) {
		before, beforeError := t.fetchStatus()
		start := time.Now()
		<-ctx.Done()
		after, afterError := t.fetchStatus()
		scrubbedBytes := after.getCounters(node.Name).ScrubbedBytes - before.getCounters(node.Name).ScrubbedBytes
		return figures{"mb_per_s_per_disk": float64(scrubbedBytes) / 1e6 / time.Since(start).Seconds() / diskCount}, errors.Join(beforeError, afterError)
	})
	if err != nil {
		return err
	}
	result, err := t.measure(setupTimeout, t.runVerify)
	if err != nil {
		return err
	}
	ratePerDisk := result.getNumber("read_mb_per_s") / serverCount / diskCount
	result["mb_per_s_per_disk"], result["full_pass_days"] = ratePerDisk, fullDiskMegabytes/ratePerDisk/secondsPerDay
	if err := errors.Join(t.printResult("verify", result), damageLargestFile(node.getHardDisks())); err != nil {
		return err
	}
	return t.report("damaged-byte", setupTimeout, t.runVerify)
}

// runScrubRestart restarts the servers after a third of a pass. Without resumption, the pass reads a third more than is stored.
func runScrubRestart(t *testbed) error {
	node := t.getFailedServer()
	command := node.Command
	node.Command = append(slices.Clip(command), "--scrub-rate", "0")
	if err := t.restartServers(); err != nil {
		return err
	}
	if _, err := t.prepareDataSet(); err != nil {
		return err
	}
	node.Command = command
	var storedBytes int64
	for _, directory := range node.getHardDisks() {
		if err := visitFiles(directory+"/logs", func(_ string, sizeBytes int64) error {
			storedBytes += sizeBytes
			return nil
		}); err != nil {
			return err
		}
	}
	beforeBytes, err := t.scrubAfterRestart(storedBytes / 3)
	if err != nil {
		return err
	}
	afterBytes, err := t.scrubAfterRestart(math.MaxInt64)
	if err != nil {
		return err
	}
	return t.printResult("pass", figures{
		"stored_bytes": storedBytes, "before_bytes": beforeBytes, "after_bytes": afterBytes,
		"scrubbed_bytes_per_stored_byte": float64(beforeBytes+afterBytes) / float64(storedBytes),
	})
}

// scrubAfterRestart returns what the failed server has scrubbed once that reaches limitBytes or its pass ends.
func (t *testbed) scrubAfterRestart(limitBytes int64) (scrubbedBytes int64, err error) {
	const idleDuration = 3 * time.Second
	if err := t.restartServers(); err != nil {
		return 0, err
	}
	if _, err := t.disks.setTiming(true); err != nil {
		return 0, err
	}
	var progressTime time.Time
	err = t.waitUntil(setupTimeout, func() error {
		status, err := t.fetchStatus()
		if current := status.getCounters(t.getFailedServer().Name).ScrubbedBytes; current > scrubbedBytes {
			scrubbedBytes = current
			progressTime = time.Now()
		}
		if err == nil && scrubbedBytes < limitBytes && (scrubbedBytes == 0 || time.Since(progressTime) < idleDuration) {
			return errors.New("the pass has not ended")
		}
		return err
	})
	return scrubbedBytes, err
}
