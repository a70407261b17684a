package client

import (
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storeCopy stores the first record of source on the other of two chains too, with a time that differs by delay.
func (m *mockCluster) storeCopy(source int, delay time.Duration) {
	other := m.chains[1-source]
	duplicate := m.chains[source].entries[0]
	duplicate.UnixNanos += int64(delay)
	duplicate.Name = record.FileName{Prefix: "camera", Chain: other.projection.Chain, Epoch: other.projection.ID(), Counter: 1}.String()
	other.entries, other.payloads = append(other.entries, duplicate), append(other.payloads, m.chains[source].payloads[0])
}

// appendTexts returns the count blobs that it has appended.
func (m *mockCluster) appendTexts(c *Client, count int) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprint("blob ", index))
		m.appendText(c, "camera", texts[index])
	}
	return texts
}

func TestResumedCatRepeatsNoBlobWhoseReturnedCopyIsLost(t *testing.T) {
	testCases := []struct {
		name string
		// The copy appears after copyReadCount of the three reads. laterCount blobs follow it.
		copyReadCount, laterCount int
	}{
		{"copy before the first read", 0, recentBlobCount + 1},
		{"copy before later blobs", 1, recentBlobCount + 1},
		{"copy after the last blob", 2, recentBlobCount - 1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runMock(t, 2, func(m *mockCluster, c *Client) {
				source, _ := m.appendText(c, "camera", "original")
				position := &Position{}
				steps := []func(){
					func() { m.expectFrames(c, position, []string{"original"}) },
					func() { m.expectFrames(c, position, m.appendTexts(c, testCase.laterCount)) },
				}
				for _, step := range slices.Insert(steps, testCase.copyReadCount, func() { m.storeCopy(source, time.Microsecond) }) {
					step()
				}
				m.chains[source].entries[0].Kind, m.chains[source].hasWaivedLoss = record.KindReserve, true
				m.expectFrames(c, position, nil, AllowIncomplete())
				m.expectFrames(c, position, m.appendTexts(c, recentBlobCount), AllowIncomplete())
				m.expectFrames(c, position, nil, AllowIncomplete())
			})
		})
	}
}

var runsOpenBugs = flag.Bool("open-bugs", false, "run the tests that show an open bug")

func TestResumedCatRepeatsNoBlobWhoseCopyAppearsLongAfterIt(t *testing.T) {
	if !*runsOpenBugs {
		t.Skip("it shows an open bug, and test/knownbugs runs it")
	}
	runMock(t, 2, func(m *mockCluster, c *Client) {
		source, _ := m.appendText(c, "camera", "original")
		position := &Position{}
		m.expectFrames(c, position, append([]string{"original"}, m.appendTexts(c, recentBlobCount)...))
		m.storeCopy(source, time.Microsecond)
		m.chains[source].entries[0].Kind, m.chains[source].hasWaivedLoss = record.KindReserve, true
		if actual, err := m.catFrames(c, position, AllowIncomplete()); err == nil && len(actual) > 0 {
			t.Errorf("open bug: the resumed read repeats %q", actual)
		}
	})
}

func TestPositionHasNoCopyOfABlobThatWasNotProcessed(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		source, _ := m.appendText(c, "camera", "original")
		m.storeCopy(source, time.Microsecond)
		m.scheduler.Sleep(time.Second)
		since, position := m.process.Now(), &Position{}
		m.expectFrames(c, position, m.appendTexts(c, 1), AppendedBetween(since, time.Time{}))
		m.expectFrames(c, position, []string{"original"}, AllowIncomplete())
	})
}

func TestCatReadsAnotherCopyOfADamagedBlob(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		source, _ := m.appendText(c, "camera", "original")
		m.storeCopy(source, -time.Microsecond)
		m.chains[1-source].payloads[0] = nil
		position := &Position{}
		m.expectFrames(c, position, append([]string{"original"}, m.appendTexts(c, 1)...))
		m.expectFrames(c, position, nil)

		m.appendText(c, "camera", "intact")
		chain, _ := m.appendText(c, "camera", "lost")
		m.chains[chain].payloads[len(m.chains[chain].payloads)-1] = nil
		m.expectFramesBeforeLoss(c, position, []string{"intact"})
	})
}

func TestPositionWithAFileThatTheMirrorLackedResumes(t *testing.T) {
	unknownEpoch := protocol.Errorf(ErrDataLost, "the mirror lacked the epoch")
	unknownEpoch.HasUnidentifiedLoss = true
	for _, refusal := range []error{unknownEpoch, protocol.Errorf(ErrInvalidArgument, "the epoch is of another chain with this number")} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			m.clusterMap.Chains[0].Gap = &cluster.Gap{HasUnknownEpochs: true}
			position := &Position{}
			m.expectFrames(c, position, m.appendTexts(c, 1))
			m.chains[0].entries, m.chains[0].payloads = nil, nil
			m.changeEpoch(0, 0, 1, 2)
			m.appendText(c, "camera", "after the restore")
			// The first listing is that of the position's file.
			isRefusing := true
			m.chains[0].intercept = func(requestType protocol.Type) error {
				if requestType == protocol.TypeList && isRefusing {
					isRefusing = false
					return refusal
				}
				return nil
			}
			if actual, err := m.catFrames(c, position); err == nil {
				t.Errorf("blobs without AllowIncomplete = %q, expected an error", actual)
			}
			isRefusing = true
			m.expectFrames(c, position, []string{"after the restore"}, AllowIncomplete())
		})
	}
}

// The positions without recent_blobs and earlier are those of v0.6.
func TestPositionFixturesKeepTheirEncoding(t *testing.T) {
	const (
		files    = `"files":{"a/0000.00000001.0000000000000001.00000000":[{"start":0,"end":5}]}`
		cursor   = `{"log":{"number":1,"checksum":1},"offset":4096}`
		interval = `"interval":{"start":` + cursor + `,"end":{"log":{"number":2,"checksum":2},"offset":8192}}`
	)
	for encoded, position := range map[string]any{
		`{"version":1,` + files + `}`: &Position{},
		`{"version":2,` + files + `,"writers":{"61000000000000000000000000000000":{"parts":[{"start":1,"end":3}]}}}`:                                                           &Position{},
		`{"version":1,` + files + `,"recent_blobs":"AAECAwQFBgc="}`:                                                                                                            &Position{},
		`{"objects_version":1,"name_prefix":"a/","chains":{"0":{` + interval + `,"after":"a/b"}}}`:                                                                             &ObjectPosition{},
		`{"objects_version":2,"name_prefix":"a/","chains":{"0":{"interval":{"start":` + cursor + `},"earlier":[{` + interval + `,"waived":true,"returned":"AAECAwQFBgc="}]}}}`: &ObjectPosition{},
	} {
		err := json.Unmarshal([]byte(encoded), position)
		if actual, _ := json.Marshal(position); err != nil || string(actual) != encoded {
			t.Errorf("position = %s, %v; expected %s", actual, err, encoded)
		}
	}
}
