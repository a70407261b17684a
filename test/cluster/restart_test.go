//go:build exclusive

package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/scenario"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var roles = []string{"head", "middle", "tail"}

// replaceDisks restarts servers after calling replace on each, and waits for their repair.
func (f *fixture) replaceDisks(replace func(name string) error, names ...string) {
	f.t.Helper()
	saved := f.appendBlob()
	defer f.AllowMissingRecords()()
	restart := f.kill(names...)
	for _, name := range names {
		f.check(replace(name))
	}
	restart()
	f.waitForAppends()
	f.expectCode(f.read(f.ctx, saved), "")
	f.check(f.WaitUntilHealthy(f.ctx))
}

// copyDisks returns the function that rolls a server back to now.
func (f *fixture) copyDisks(names ...string) (rollBack func(name string) error) {
	f.t.Helper()
	restart := f.kill(names...)
	rollBacks := map[string]func() error{}
	for _, name := range names {
		rollBack, err := f.CopyDisks(name)
		f.check(err)
		rollBacks[name] = rollBack
	}
	restart()
	f.check(f.WaitUntilHealthy(f.ctx))
	return func(name string) error { return rollBacks[name]() }
}

func TestMemberRestartsWithEmptyDisk(t *testing.T) {
	t.Parallel()
	for index, role := range roles {
		t.Run(role, func(t *testing.T) {
			runUnderWorkload(t, oneChain, func(f *fixture) { f.replaceDisks(f.EmptyDisks, f.members[index]) })
		})
	}
}

func TestMemberRestartsWithOldDisk(t *testing.T) {
	t.Parallel()
	for index, role := range roles {
		t.Run(role, func(t *testing.T) {
			runUnderWorkload(t, oneChain, func(f *fixture) { f.replaceDisks(f.copyDisks(f.members[index]), f.members[index]) })
		})
	}
}

func TestTwoMembersRestartWithEmptyDisks(t *testing.T) {
	t.Parallel()
	for index, role := range roles {
		t.Run("only the "+role+" keeps its disk", func(t *testing.T) {
			runUnderWorkload(t, oneChain, func(f *fixture) {
				f.replaceDisks(f.EmptyDisks, slices.Delete(slices.Clone(f.members), index, index+1)...)
			})
		})
	}
}

func TestEveryProcessIsKilledAndRestarted(t *testing.T) {
	runUnderWorkload(t, scenario.Layout{Chains: 2}, func(f *fixture) {
		result, err := f.RunLoad(f.ctx, bench.Config{Profile: "mixed", Connections: 32, Rate: 500}, func(*bench.Load) error {
			f.check(platform.SleepContext(f.ctx, 500*time.Millisecond))
			f.kill(f.ListAllNodes()...)()
			f.waitForAppends()
			return nil
		})
		f.check(err)
		f.check(result.Err())
	})
}

func TestTwoOfThreeKilledMembersRestart(t *testing.T) {
	runUnderWorkload(t, oneChain, func(f *fixture) {
		saved := f.appendBlob()
		restartAll := f.kill(f.members...)
		f.check(f.Restart(f.members[1:]...))
		f.check(f.WaitForAppendsWithoutProof(f.ctx))
		f.expectCode(f.read(f.ctx, saved), "")

		// The head may hold more than the others, so the bytes after the last append are not known to be unwritten.
		status := f.waitForChain("sealed provisionally", func(status client.ChainStatus) bool { return len(status.ProvisionalSeals) > 0 })
		if actual, expected := status.ProvisionalSeals[0].PendingMembers, f.members[:1]; !slices.Equal(actual, expected) {
			t.Errorf("pending servers = %v, expected %v", actual, expected)
		}
		beyond := history.Descriptor{Name: saved.Name, Offset: saved.Offset + saved.Length, Length: 1}
		f.expectCode(f.read(f.limitTime(), beyond), protocol.Unavailable)

		restartAll()
		f.check(f.WaitUntilHealthy(f.ctx))
		f.expectCode(f.read(f.ctx, beyond), protocol.Unwritten)
	})
}

func TestTwoMembersRestartWithOldDisksWhileTheCurrentOneIsDown(t *testing.T) {
	runUnderWorkload(t, oneChain, func(f *fixture) {
		early := f.appendBlob()
		outdated := f.members[1:]
		rollBack := f.copyDisks(outdated...)
		recent := f.appendBlob()

		defer f.AllowMissingRecords()()
		restartAll := f.kill(f.members...)
		for _, name := range outdated {
			f.check(rollBack(name))
		}
		f.check(f.Restart(outdated...))
		f.check(f.WaitForAppendsWithoutProof(f.ctx))
		f.expectCode(f.read(f.ctx, early), "")
		f.expectCode(f.read(f.limitTime(), recent), protocol.Unavailable)

		restartAll()
		f.waitForAppends()
		f.check(f.WaitUntilHealthy(f.ctx))
		f.expectCode(f.read(f.ctx, recent), "")
	})
}

func TestLoneSurvivorServesReadsAndRefusesAppends(t *testing.T) {
	t.Parallel()
	for index, role := range roles {
		t.Run(role, func(t *testing.T) {
			runUnderWorkload(t, oneChain, func(f *fixture) {
				saved := f.appendBlob()
				restart := f.kill(slices.Delete(slices.Clone(f.members), index, index+1)...)
				status := f.waitForChain("down to one member", func(status client.ChainStatus) bool { return len(status.Members) == 1 })
				if status.Writable || status.Members[0].Role != "only" {
					t.Errorf("status = %+v, expected one read-only member", status)
				}
				f.expectCode(f.read(f.ctx, saved), "")
				f.expectCode(f.Client.Append(f.limitTime(), "test", 1, 100, true, ""), protocol.Unavailable)
				restart()
			})
		})
	}
}

func TestOnlyCompleteMemberDiesDuringRepair(t *testing.T) {
	runUnderWorkload(t, scenario.Layout{Chains: 1, HasProxies: true}, func(f *fixture) {
		complete := f.members[0]
		emptied := f.members[1:]
		stored, err := bench.Start(f.ctx, bench.Config{NewClient: f.NewClient, Profile: "1m", Connections: 4, MaxBytes: 64 << 20})
		f.check(err)
		<-stored.Done()
		recent := f.appendBlob()

		// The slow link keeps the repair from finishing, on any hardware.
		defer f.AllowMissingRecords()()
		restartEmptied := f.kill(emptied...)
		restoreLink := f.DisturbLinks(faultproxy.Rule{From: []string{complete}, To: emptied, Effect: faultproxy.DelayBytes, Delay: 20 * time.Millisecond})
		for _, name := range emptied {
			f.check(f.EmptyDisks(name))
		}
		restartEmptied()
		f.check(platform.PollUntil(f.ctx, time.Minute, func() error { return f.checkRepairStarted(emptied[0]) }))
		restartComplete := f.kill(complete)
		f.check(restoreLink())

		f.check(f.WaitForAppendsWithoutProof(f.ctx))
		if status, err := f.FetchServerStatus(f.ctx, emptied[0]); err != nil || status.MissingBytes != nil && *status.MissingBytes == 0 {
			t.Fatalf("status = %+v, %v; expected missing bytes", status, err)
		}
		if actual := f.read(f.limitTime(), recent).Error; actual != "" && actual != protocol.Unavailable {
			t.Errorf("read error = %q, expected the bytes or unavailable", actual)
		}

		restartComplete()
		f.waitForAppends()
		f.check(f.WaitUntilHealthy(f.ctx))
		result, err := stored.Finish(f.ctx)
		f.check(err)
		f.check(result.Err())
	})
}

func (f *fixture) checkRepairStarted(name string) error {
	status, err := f.FetchServerStatus(f.ctx, name)
	if err == nil && (status.Counters.RepairedBytes == 0 || !status.IsServing) {
		return fmt.Errorf("%s has not started its repair: %+v", name, status)
	}
	return err
}
