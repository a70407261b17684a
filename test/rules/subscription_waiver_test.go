//go:build long

package rules

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

// objectFollower collects the names of every object. Each of its runs resumes from the JSON of the previous one's position.
type objectFollower struct {
	*script
	names    []string
	position client.ObjectPosition
	stop     context.CancelFunc
}

func (f *objectFollower) start() {
	encoded, err := json.Marshal(f.position)
	f.requireNoError(err)
	f.requireNoError(json.Unmarshal(encoded, &f.position))
	var ctx context.Context
	ctx, f.stop = context.WithCancel(context.Background())
	events := f.newClient().WatchObjects(ctx, "", client.WatchConfig{Start: &f.position})
	f.control.Go(func() {
		for event, err := range events {
			if err != nil {
				return
			}
			f.names = append(f.names, event.Name)
			f.position.Add(event)
		}
	})
}

func (f *objectFollower) expectNames(expected string) {
	f.Helper()
	f.sleep(observationDuration)
	expectEqual(f.script, "names", strings.Join(slices.Sorted(slices.Values(f.names)), " "), expected)
}

func TestR33SubscriberGetsAnObjectThatIsRestoredBehindItsPosition(t *testing.T) {
	t.Parallel()
	for _, scenario := range []string{"running", "resumed", "passed before the loss", "written again"} {
		t.Run(scenario, func(t *testing.T) {
			runScript(t, func(s *script) {
				f := &objectFollower{script: s}
				if scenario == "passed before the loss" {
					f.start()
				}
				shared, backup := s.storeObjectAndLoseItsLog()
				s.waiveLosses()
				s.sendObjectWrite("later", "content").expectReceipt()
				if scenario == "written again" {
					_, err := s.newClient().PutObject(context.Background(), "object", strings.NewReader("other bytes"))
					s.requireNoError(err)
				}
				if f.stop != nil {
					f.stop()
				}
				f.start()
				s.sleep(observationDuration)
				if scenario == "resumed" {
					f.expectNames("later")
					f.stop()
				}
				s.restoreLog(s.a, shared.epoch, backup)
				if scenario == "resumed" {
					f.start()
				}
				f.expectNames("later object")
				f.stop()
				f.start()
				s.sendObjectWrite("last", "content").expectReceipt()
				f.expectNames("last later object")
				encoded, err := json.Marshal(f.position)
				s.requireNoError(err)
				expectEqual(s, "the position has version 1 again", strings.Contains(string(encoded), `"objects_version":1`), true)
			})
		})
	}
}

func TestR33SubscriberGetsOnlyTheRestoredObjectsOfAPartialPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.archiveObjects()
		path := s.a.listLogFiles(shared.epoch, ".pack")[0]
		backup := slices.Clone(s.a.disks.Content(path))
		for _, m := range s.machines {
			m.destroyIndexOf(3)
			destroyPackEnd(2)(m)
		}
		s.rebuildCatalogs()
		s.declareCommonLosses(shared.epoch, true)
		f := &objectFollower{script: s}
		f.start()
		f.expectNames("object-0 object-1 object-2")
		f.stop()

		s.a.kill()
		s.a.disks.Overwrite(path, 0, backup)
		s.a.deleteCatalog()
		s.a.start()
		s.waitForMembers(s.machines...)
		s.verifyAndWaitForSalvage()
		f.start()
		f.expectNames("object-0 object-1 object-2 object-3")
	})
}
