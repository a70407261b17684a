//go:build long

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// drawArchiveProfile returns one chain with archive disks, small packs and frequent faults.
func drawArchiveProfile(s *scheduler.Scheduler) profile {
	p := drawProfile(s)
	p.chainCount = 1
	p.archiveDiskCount = pick(s, 1, 2, 3)
	p.packBytes = pick[uint64](s, 16, 48) << 10
	p.disableSpecialModes()
	p.hasRollback = false
	p.isLossy = true
	p.meanFaultGap = 200 * time.Millisecond
	p.maxHoldDuration = pick(s, time.Second, 3*time.Second, 12*time.Second)
	p.injectorCount = pick(s, 2, 3, 5)
	return p
}

func drawStepProfile(s *scheduler.Scheduler) profile {
	p := drawArchiveProfile(s)
	p.faults = nil
	p.addStepFaults()
	return p
}

func TestSeedsWithFaultsAtEachStepOfAPack(t *testing.T) {
	var expectedPaths []string
	for _, step := range packSteps {
		expectedPaths = append(expectedPaths, "trigger: "+string(formatStep(activityArchiving, step)))
	}
	runSeeds(t, drawStepProfile, *seedCount/5, expectedPaths)
}

// TestArchiveSeedsUntilAViolation is a short run for the mutants of the archiver.
func TestArchiveSeedsUntilAViolation(t *testing.T) {
	for seed := range uint64(defaultSeedCount / 8) {
		if err := runWithProfile(seed, nil, drawStepProfile).Err; err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

func TestSeedsWithBackgroundFaults(t *testing.T) {
	runSeeds(t, func(s *scheduler.Scheduler) profile {
		p := drawArchiveProfile(s)
		p.limitToBackgroundFaults()
		return p
	}, *seedCount/20, []string{"fault: many readers"})
}

// Concurrent faults end each other's hangs, so few of those seeds have one that is long enough to fail the disk.
func TestSeedsWithLongHangsOfAnArchiveDisk(t *testing.T) {
	runSeeds(t, func(s *scheduler.Scheduler) profile {
		p := drawArchiveProfile(s)
		p.limitToBackgroundFaults()
		p.faults = slices.DeleteFunc(slices.Clone(backgroundFaults), func(f *fault) bool { return f.name != "hung archive disk" })
		p.injectorCount = 1
		p.maxHoldDuration = time.Minute
		return p
	}, *seedCount/40, []string{"log: disk failed"})
}

// disableSpecialModes keeps the profile's own faults from being replaced or combined with an upgrade or a spare.
func (p *profile) disableSpecialModes() {
	p.hasUpgrade = false
	p.isBenign = false
	p.hasOnlyBackgroundFaults = false
	p.hasSpare = false
}
