//go:build exclusive && upgrade

package main

import (
	"bufio"
	"errors"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/faults"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/load"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

const (
	oldLoadHistoryName = "old-load.jsonl"

	upgradeWorkerCount    = 4
	upgradeBytesPerSecond = 1 << 20
	upgradeMaxBytes       = 64 << 20
)

func runProgram(t *testing.T, program string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
}

// buildPreviousRelease returns a directory with the programs chainstore and independent. It needs the git history.
func buildPreviousRelease(t *testing.T, previousRelease string) (directory string) {
	source, directory := t.TempDir(), t.TempDir()
	archive := filepath.Join(source, "source.tar")
	runProgram(t, "git", "-C", "../..", "archive", "--output", archive, previousRelease)
	runProgram(t, "tar", "-x", "-f", archive, "-C", source)
	runProgram(t, "go", "-C", source, "build", "-o", directory, "./cmd/chainstore", "./test/independent")
	return directory
}

func formatTargetFlags(target session.Target) []string {
	return []string{"--endpoints", strings.Join(target.Endpoints, ","), "--ca-file", target.CAFile, "--token-file", target.TokenFile}
}

// startOldLoad runs the load of the previous release, with its Go client and its commands, until stop is called.
func startOldLoad(program string, target session.Target, seed uint64, historyPath string) (stop func() error, err error) {
	command := exec.Command(program, slices.Concat([]string{"load"}, formatTargetFlags(target), []string{
		"--http-endpoints", strings.Join(target.HTTPEndpoints, ","), "--s3-endpoints", strings.Join(target.S3Endpoints, ","),
		"--s3-credentials-file", target.S3CredentialsFile, "--binary", target.Binary, "--seed", strconv.FormatUint(seed, 10),
		"--workers", strconv.Itoa(upgradeWorkerCount), "--bytes-per-second", strconv.Itoa(upgradeBytesPerSecond), "--max-bytes", strconv.Itoa(upgradeMaxBytes),
		"--duration", "1h", "--history", historyPath,
	})...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	stop = func() error {
		if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
			return errors.Join(err, errors.New(errorOutput.String()))
		}
		return nil
	}
	// Its first line says that every chain has acknowledged an append.
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		return nil, errors.Join(err, stop())
	}
	return stop, nil
}

// expectOldAppendsSucceed checks the runbook's promise that no append fails while a drained host restarts.
// It also checks that the old clients have stored data after the start of every episode.
func expectOldAppendsSucceed(t *testing.T, run localRun) {
	operations, operationError := history.ReadFiles[history.Operation](run.joinPath(oldLoadHistoryName))
	episodes, faultError := history.ReadFiles[history.Fault](run.joinPath(faultLogName))
	if err := errors.Join(operationError, faultError); err != nil {
		t.Fatal(err)
	}
	var receiptCount int
	var lastReceiptStart time.Time
	for _, operation := range operations {
		// The HTTP port of a stopped server refuses connections, and a request with an epoch has only one attempt.
		isRetried := operation.Interface == history.GoClient || operation.Interface == history.CLI
		if operation.Kind != history.Append || !isRetried || operation.Epoch != 0 || operation.HasShortTimeout {
			continue
		}
		if operation.Outcome == history.OK {
			receiptCount++
			if operation.Start.After(lastReceiptStart) {
				lastReceiptStart = operation.Start
			}
			continue
		}
		for _, episode := range episodes {
			// A key that is reused with other bytes is refused on purpose.
			isInEpisode := operation.Start.After(episode.Start) && operation.End.Before(episode.End)
			if episode.Name == faults.UpgradeEpisodeName && isInEpisode && operation.Outcome != history.InvalidArgument {
				t.Errorf("an old client's append failed during the upgrade of a host: %+v", operation)
			}
		}
	}
	t.Logf("old clients got %d receipts", receiptCount)
	if last := episodes[len(episodes)-1]; lastReceiptStart.Before(last.End) {
		t.Errorf("the last receipt of an old client is from %v, expected one after the episode %+v", lastReceiptStart, last)
	}
}

func TestRollingUpgradeKeepsEveryPromise(t *testing.T) {
	const previousRelease = "0e7f4830"
	oldDirectory := buildPreviousRelease(t, previousRelease)
	oldBinary, oldProgram := filepath.Join(oldDirectory, "chainstore"), filepath.Join(oldDirectory, "independent")
	newBinary := filepath.Join(t.TempDir(), "chainstore")
	runProgram(t, "go", "build", "-o", newBinary, "github.com/rivenmoor/chainstore/cmd/chainstore")
	for _, name := range []string{"plain", "tls"} {
		t.Run(name, func(t *testing.T) {
			seed := rand.Uint64N(1 << 30)
			t.Logf("seed=%d", seed)
			run := localRun{
				outputDirectory: t.TempDir(),
				load:            load.Options{Seed: seed, WorkerCount: upgradeWorkerCount, Interval: 20 * time.Millisecond, BytesPerSecond: upgradeBytesPerSecond, MaxBytes: upgradeMaxBytes},
				faults:          faults.Options{UpgradeBinary: newBinary, EpisodeNames: []string{"pause-heads", "kill-chain", "empty-disk", "kill-head-in-handover", "scans"}},
			}
			arguments := []string{"--s3", "--archive-disks", "2", "--base-port", reserveBasePort(t), "--secure=" + strconv.FormatBool(name == "tls")}
			err := faults.RunDevCluster(t.Context(), oldBinary, run.joinPath("cluster"), arguments, func(cluster *faults.Cluster) error {
				if err := cluster.AddServerFlags([]string{"--pack-size=1MiB", "--segment-size=1MiB"}); err != nil {
					return err
				}
				stopOldLoad, err := startOldLoad(oldProgram, cluster.NewTarget(defaultNamespace), seed+1, run.joinPath(oldLoadHistoryName))
				if err != nil {
					return err
				}
				if err := errors.Join(run.recordFaultsUnderLoad(t.Context(), cluster), stopOldLoad()); err != nil {
					return err
				}
				target := cluster.NewTarget(defaultNamespace)
				runProgram(t, oldProgram, slices.Concat([]string{"read-back", "--history", run.joinPath(readBackHistoryName)}, formatTargetFlags(target))...)
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			var report strings.Builder
			err = run.check(&report, oldLoadHistoryName)
			t.Logf("\n%s", &report)
			if err != nil {
				t.Error(err)
			}
			if strings.Contains(report.String(), "UNTESTED") {
				t.Error("a promise has no assertion")
			}
			expectOldAppendsSucceed(t, run)
		})
	}
}
