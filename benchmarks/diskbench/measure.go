//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/test/harddisk"
)

// figures are the fields of an output line.
type figures map[string]any

// load runs until it is complete or ctx ends. A failed operation is a figure, not an error.
type load func(ctx context.Context) (figures, error)

// measure runs work for at most duration, with a cold page cache and timing enabled.
// It adds the disks' counters, the epoch changes and the servers' peak memory.
func (t *testbed) measure(duration time.Duration, work load) (figures, error) {
	if !t.keepsPageCache {
		if err := t.disks.evictPageCache(); err != nil {
			return nil, err
		}
	}
	before, err := t.disks.setTiming(true)
	if err != nil {
		return nil, err
	}
	stopMonitor := t.startMonitor()
	hook := exec.Command("sh", "-c", *hookCommand)
	hook.Stdout, hook.Stderr = os.Stderr, os.Stderr
	if err := hook.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	start := time.Now()
	result, err := work(withoutDeadline{ctx})
	elapsed := time.Since(start)
	after, timingError := t.disks.setTiming(false)
	monitored := stopMonitor()
	if err := errors.Join(err, timingError, hook.Wait()); err != nil {
		return nil, err
	}
	maps.Copy(result, monitored)
	var total harddisk.Counters
	byServer := map[string]harddisk.Counters{}
	var busyPercentages []int
	for index, mountPoint := range t.disks.mountPoints {
		counters := after[index].Counters.Add(before[index].Counters, -1)
		name := filepath.Base(filepath.Dir(mountPoint))
		total, byServer[name] = total.Add(counters, 1), byServer[name].Add(counters, 1)
		busyPercentages = append(busyPercentages, int(100*counters.BusySeconds/elapsed.Seconds()))
	}
	maps.Copy(result, figures{
		"elapsed_s": elapsed.Seconds(), "disks": total, "disks_by_server": byServer,
		"disk_busy_percent": busyPercentages,
	})
	return result, nil
}

// withoutDeadline hides a deadline, which would replace the client's timeout for each request.
type withoutDeadline struct{ context.Context }

func (withoutDeadline) Deadline() (time.Time, bool) { return time.Time{}, false }

// startMonitor samples the status and the servers' memory until stop is called.
func (t *testbed) startMonitor() (stop func() figures) {
	var firstEpoch, lastEpoch, unarchivedBytes, maxUnarchivedBytes, peakKiB int64
	takeSample := func() {
		for _, node := range t.servers {
			peakKiB = max(peakKiB, node.readPeakResidentKiB())
		}
		if len(t.endpoints) == 0 {
			return
		}
		// A failed request omits one sample.
		if status, err := t.fetchStatus(); err == nil {
			lastEpoch = max(lastEpoch, status.Chains[0].Epoch)
			unarchivedBytes = status.getUnarchivedBytes()
			maxUnarchivedBytes = max(maxUnarchivedBytes, unarchivedBytes)
		}
	}
	takeSample()
	firstEpoch = lastEpoch
	ctx, cancel := context.WithCancel(context.Background())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for sleep(ctx, time.Second) {
			takeSample()
		}
	})
	return func() figures {
		cancel()
		sampler.Wait()
		takeSample()
		return figures{
			"epoch_changes": lastEpoch - firstEpoch, "peak_rss_mib": peakKiB >> 10,
			"unarchived_bytes": unarchivedBytes, "max_unarchived_bytes": maxUnarchivedBytes,
		}
	}
}

// readPeakResidentKiB returns the peak since the server's start, or 0 if it is stopped.
func (s *server) readPeakResidentKiB() (sizeKiB int64) {
	if process := s.process.Load(); process != nil {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Process.Pid))
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		_, _ = fmt.Sscan(value, &sizeKiB)
	}
	return sizeKiB
}

// sleep reports whether ctx lasted for duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// printResult prints one line. It returns an error if a read returned wrong data.
func (t *testbed) printResult(step string, result figures) error {
	loadAverage, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return err
	}
	line := figures{"scale": *scale, "has_archive": t.hasArchive, "load_average": json.Number(strings.Fields(string(loadAverage))[0])}
	for name, value := range result {
		if number, isFloat := value.(float64); isFloat {
			value = math.Round(number*1000) / 1000
			if math.IsNaN(number) || math.IsInf(number, 0) {
				value = nil
			}
		}
		line[name] = value
	}
	encoded, err := json.Marshal(line)
	if err != nil {
		return err
	}
	fmt.Printf("{\"case\":%q,\"step\":%q,%s\n", t.caseName, step, encoded[1:])
	if count := result.getNumber("mismatches") + result.getNumber("append_mismatches"); count > 0 {
		return fmt.Errorf("step %s had %g mismatches", step, count)
	}
	return nil
}

// getNumber returns 0 for an absent field.
func (f figures) getNumber(name string) float64 {
	number, _ := strconv.ParseFloat(fmt.Sprint(f[name]), 64)
	return number
}

// report measures work and prints its line.
func (t *testbed) report(step string, duration time.Duration, work load) error {
	result, err := t.measure(duration, work)
	if err != nil {
		return err
	}
	return t.printResult(step, result)
}

// measureAppends runs `bench` for duration, at rate or with rate 0 in a closed loop,
// and work beside it. Its connection setup and its verification are outside the interval.
func (t *testbed) measureAppends(rate int, duration time.Duration, work load) (figures, error) {
	signalDirectory, err := os.MkdirTemp(t.directory, "bench-")
	if err != nil {
		return nil, err
	}
	readyPath, startPath := signalDirectory+"/ready", signalDirectory+"/start"
	// Verification costs a seek per blob, so the size of its sample must not grow with duration.
	verifyEvery := max(16, 4*int(duration.Seconds()))
	var bench figures
	done := make(chan error, 1)
	go func() {
		done <- t.runClientCommand(&bench, "bench", "--profile", "mixed", "--connections", "450", "--zipf", "0.5",
			"--prefixes", strconv.Itoa(*prefixCount), "--rate", strconv.Itoa(rate), "--duration", duration.String(), "--verify-every", strconv.Itoa(verifyEvery),
			"--interval", intervalFlag.String(), "--before-command", fmt.Sprintf("touch %q; until [ -e %q ]; do sleep 0.02; done", readyPath, startPath))
	}()
	for _, err := os.Stat(readyPath); err != nil; _, err = os.Stat(readyPath) {
		select {
		case err := <-done:
			return nil, errors.Join(errors.New("bench ended before its timed interval"), err)
		case <-time.After(pollInterval):
		}
	}
	result, err := t.measure(duration, func(ctx context.Context) (figures, error) {
		if err := os.WriteFile(startPath, nil, 0o644); err != nil {
			return nil, err
		}
		result, err := work(ctx)
		<-ctx.Done()
		return result, err
	})
	if err != nil {
		return nil, err
	}
	// The appends that are still queued complete at the disks' speed.
	if _, err := t.disks.setTiming(true); err != nil {
		return nil, err
	}
	benchError := <-done
	_, err = t.disks.setTiming(false)
	for _, name := range []string{"appends_per_s", "appended_bytes", "degraded_appends", "mb_per_s", "p50_ms", "p99_ms", "small_p99_ms", "max_ms", "verified"} {
		result[name] = bench[name]
	}
	result["failed_appends"], result["append_mismatches"] = bench["errors"], bench["mismatches"]
	if failure := bench["first_failure"]; failure != nil {
		log.Print("bench: ", failure)
	}
	return result, errors.Join(benchError, err)
}

func runNoLoad(context.Context) (figures, error) { return figures{}, nil }
