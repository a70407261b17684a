//go:build long

package rules

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var (
	firstWaiverSeed = flag.Uint64("waiver-seed", 0, "first seed of TestR8HoldsThroughLossesRestoresAndWaivers")
	waiverSeedCount = flag.Uint64("waiver-seeds", 30, "number of seeds of TestR8HoldsThroughLossesRestoresAndWaivers")
)

const waiverModelStepCount = 14

// waiverModel damages, restores and waives one log at random, and checks after each step that a waiver covers only its unknown names.
type waiverModel struct {
	*script
	random *rand.Rand
	shared sharedBatch
	backup logBackup
	// contents has the latest acknowledged bytes of each object.
	contents []string
	// mayBeAbsent is true for an object that no catalog had at the latest waiver, and that none has had since.
	mayBeAbsent []bool
	// isKnown is true for an object that a catalog has had since a step last deleted a catalog.
	isKnown []bool
}

func TestR8HoldsThroughLossesRestoresAndWaivers(t *testing.T) {
	t.Parallel()
	runWaiverModel(t, (*script).archiveObjects)
}

func TestR8HoldsThroughLossesOfSegments(t *testing.T) {
	t.Parallel()
	runWaiverModel(t, (*script).storeNumberedObjects)
}

func runWaiverModel(t *testing.T, storeObjects func(*script) sharedBatch) {
	for seed := *firstWaiverSeed; seed < *firstWaiverSeed+*waiverSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runScriptWithSeeds(t, seed, 1, func(s *script) {
				m := &waiverModel{script: s, random: rand.New(rand.NewPCG(seed, 0)), shared: storeObjects(s), mayBeAbsent: make([]bool, 4), isKnown: make([]bool, 4)}
				for number := range m.isKnown {
					m.isKnown[number] = true
				}
				m.backup = s.a.backUpLog(m.shared.epoch)
				for number := range m.mayBeAbsent {
					m.contents = append(m.contents, formatManifest(number))
				}
				for range waiverModelStepCount {
					m.runRandomStep()
					m.checkBlobs()
					for number := range m.contents {
						m.checkObject(number)
					}
				}
			})
		})
	}
}

func (m *waiverModel) runRandomStep() {
	selected := m.machines
	if m.random.IntN(4) == 0 {
		selected = m.machines[m.random.IntN(len(m.machines)):][:1]
	}
	number := m.random.IntN(len(m.contents))
	switch choice := m.random.IntN(10); choice {
	case 0, 1:
		m.Logf("destroy the index of object %d on %v", number, selected)
		m.restartWith(selected, func(server *machine) { server.destroyIndexOf(number) })
	case 2, 3:
		destroysHeader, deletesCatalog := m.random.IntN(4) == 0, m.random.IntN(2) == 0
		m.Logf("destroy the end of the pack on %v: destroys_header=%t deletes_catalog=%t", selected, destroysHeader, deletesCatalog)
		m.restartWith(selected, func(server *machine) {
			for _, path := range server.listLogFiles(m.shared.epoch, ".pack") {
				// A placeholder can be shorter.
				fileBytes := len(server.disks.Content(path))
				zeros := make([]byte, min(fileBytes, 2*pack.BlockBytes))
				server.disks.Overwrite(path, int64(fileBytes-len(zeros)), zeros)
				if destroysHeader && fileBytes > 0 {
					server.disks.Overwrite(path, 0, make([]byte, pack.BlockBytes))
				}
			}
			if deletesCatalog {
				server.deleteCatalog()
				clear(m.isKnown)
			}
		})
	case 4:
		m.Logf("delete the catalog of %v", selected)
		m.restartWith(selected, (*machine).deleteCatalog)
		clear(m.isKnown)
	case 5:
		m.Logf("delete the log of %v", selected)
		m.restartWith(selected, func(server *machine) { server.deleteLog(m.shared.epoch) })
	case 6:
		m.Logf("restore the backup")
		m.restoreLog(m.a, m.shared.epoch, m.backup)
		clear(m.isKnown)
	default:
		m.Logf("declare and waive")
		m.declareAndWaive()
	}
}

func (m *waiverModel) restartWith(selected []*machine, damage func(*machine)) {
	m.killAll()
	for _, server := range selected {
		damage(server)
	}
	m.startMembers(m.machines...)
	m.waitForFinalSeals()
	m.verifyAndWaitForSalvage()
}

func (m *waiverModel) declareAndWaive() {
	common := rangeset.Set{{End: m.readHistory().FindSeal(m.shared.epoch).Bytes}}
	for _, server := range m.machines {
		var missing rangeset.Set
		for _, log := range server.getStatus().Missing {
			missing = missing.Union(log.Ranges)
		}
		common = common.Intersect(missing)
	}
	m.changeMap(func(next *cluster.Map) {
		for _, r := range common.Subtract(next.Chains[0].ListLostRanges(m.shared.epoch)) {
			next.Chains[0].LostRanges = append(next.Chains[0].LostRanges, cluster.LostRange{Epoch: m.shared.epoch, Range: r})
		}
	})
	m.waiveLosses()
	for number := range m.contents {
		m.mayBeAbsent[number] = !m.isKnown[number] && !m.isInAnyCatalog(number)
	}
	// Whatever was lost, the chain takes new names again.
	m.sendObjectWrite(fmt.Sprint("new-", m.random.Uint64()), "content").expectReceipt()
}

// isInAnyCatalog asks each server's own index. Any failure counts as a row.
func (m *waiverModel) isInAnyCatalog(number int) bool {
	request := protocol.LookupRequest{Epoch: m.readLatestProjection().ID(), FromEpoch: 1, Query: lookup.NewObjectSearch(fmt.Sprint("object-", number)).Query}
	return slices.ContainsFunc(m.machines, func(server *machine) bool {
		var response protocol.LookupResponse
		body, err := m.sendJSON(server, protocol.TypeLookup, request).waitForResponse()
		return err != nil || json.Unmarshal(body, &response) != nil || len(response.Entries) > 0
	})
}

// isFailureOfALoss includes the refusal of a request that meets the epoch change at the end of a waiver or a repair.
func isFailureOfALoss(err error) bool {
	return errors.Is(err, protocol.DataLost) || errors.Is(err, protocol.Unavailable) || errors.Is(err, protocol.WrongEpoch)
}

func (m *waiverModel) checkBlobs() {
	for number, receipt := range m.shared.receipts {
		body, err := m.sendRead(receipt).waitForResponse()
		if !isFailureOfALoss(err) && (err != nil || string(body[protocol.ReadChecksumBytes:]) != m.shared.payloads[number]) {
			m.Fatalf("blob %d = %.20q, %v; expected its bytes or a loss", number, body, err)
		}
	}
}

func (m *waiverModel) checkObject(number int) {
	name := fmt.Sprint("object-", number)
	m.isKnown[number] = m.isKnown[number] || m.isInAnyCatalog(number)
	m.mayBeAbsent[number] = m.mayBeAbsent[number] && !m.isKnown[number]
	body, err := m.sendObjectRead(name).waitForResponse()
	switch {
	case errors.Is(err, protocol.NotFound):
		if !m.mayBeAbsent[number] || !protocol.AsError(err).HasUnidentifiedLoss {
			m.Fatalf("%s: error = %+v with may_be_absent=%t, expected a waiver that covers it, and the flag", name, *protocol.AsError(err), m.mayBeAbsent[number])
		}
		if m.random.IntN(4) == 0 {
			m.contents[number], m.mayBeAbsent[number] = "second content", false
			m.sendObjectWrite(name, m.contents[number]).expectReceipt()
		}
		return
	case !isFailureOfALoss(err) && (err != nil || !strings.HasSuffix(string(body), m.contents[number])):
		m.Fatalf("%s = %.30q, %v; expected %.22q or a loss", name, body, err, m.contents[number])
	}
	if _, err := m.sendObjectWrite(name, "other bytes").waitForResponse(); err == nil {
		m.Fatalf("%s was written again, although it was not absent", name)
	}
	var page protocol.ListResponse
	body, err = m.sendQuery(protocol.Query{Kind: protocol.QueryObjects, Name: name}, true).waitForResponse()
	if err == nil && (page.Decode(body) != nil || len(page.Entries) != 1) {
		m.Fatalf("listing of %s = %+v, expected one entry", name, page)
	}
}
