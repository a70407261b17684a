package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var errRefused = protocol.Errorf(protocol.PermissionDenied, "outside the scope")

type line struct {
	Message                          string `json:"msg"`
	Class, Name, Peer, Source, Error string
	Count                            int
}

// collectLines runs record, writes what it has queued, and returns the output.
func collectLines(t *testing.T, recordsAccess bool, record func(log *Log)) (lines []line) {
	var output bytes.Buffer
	// The level must not filter the audit log.
	log := NewLog(slog.NewJSONHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}), recordsAccess)
	record(log)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.Run(ctx)
	for text := range strings.Lines(output.String()) {
		var next line
		testutil.RequireNoError(t, json.Unmarshal([]byte(text), &next))
		lines = append(lines, next)
	}
	return lines
}

// countRecords returns the written and the dropped records by class.
func countRecords(lines []line) (written, dropped map[string]int) {
	written, dropped = map[string]int{}, map[string]int{}
	for _, next := range lines {
		if next.Message == "audit" {
			written[next.Class]++
		}
		dropped[next.Class] += next.Count
	}
	return written, dropped
}

func TestAccessIsRecordedOnlyOnRequest(t *testing.T) {
	for recordsAccess, expected := range map[bool]string{false: "map[administration:1 refusal:1]", true: "map[access:2 administration:1 refusal:1]"} {
		written, _ := countRecords(collectLines(t, recordsAccess, func(log *Log) {
			for _, record := range []Record{{}, {Err: protocol.NotFound}, {Err: errRefused}, {IsAdministration: true}} {
				log.Record(record)
			}
		}))
		if actual := fmt.Sprint(written); actual != expected {
			t.Errorf("recordsAccess=%t: records = %s, expected %s", recordsAccess, actual, expected)
		}
	}
}

func TestFloodFromOneHostHidesNoOtherRecord(t *testing.T) {
	const floodCount = 100_000
	lines := collectLines(t, true, func(log *Log) {
		for index := range floodCount {
			log.Record(Record{Peer: fmt.Sprint("192.0.2.1:", index%60_000), Err: errRefused})
			log.Record(Record{})
		}
		log.Record(Record{Peer: "192.0.2.1:1", TokenID: "other", Err: errRefused})
		log.Record(Record{Peer: "192.0.2.2:1", Err: errRefused})
		log.Record(Record{IsAdministration: true})
	})
	written, dropped := countRecords(lines)
	if written["refusal"] != maxRefusalsPerSource+2 || dropped["refusal"] != floodCount-maxRefusalsPerSource ||
		written["access"]+dropped["access"] != floodCount || written["administration"] != 1 {
		t.Errorf("written = %v, dropped = %v", written, dropped)
	}
	if report := lines[len(lines)-2]; report.Source != "192.0.2.1" {
		t.Errorf("report = %+v, expected the flooding host as its source", report)
	}
}

func TestFloodFromManyHostsIsBounded(t *testing.T) {
	const floodCount = 60_000
	lines := collectLines(t, false, func(log *Log) {
		for index := range floodCount {
			log.Record(Record{Peer: fmt.Sprintf("[2001:db8::%x]:1", index), Err: errRefused})
		}
	})
	if _, dropped := countRecords(lines); len(lines) != maxRefusals+1 || dropped["refusal"] != floodCount-maxRefusals {
		t.Errorf("%d lines, dropped = %v; expected %d records and one report", len(lines), dropped, maxRefusals)
	}
}

func TestLimitEndsWithItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log := NewLog(slog.NewTextHandler(&output, nil), false)
		go log.Run(t.Context())
		for range 2 {
			for range maxRefusalsPerSource + 5 {
				log.Record(Record{TokenID: "a", Err: errRefused})
			}
			time.Sleep(reportInterval)
			synctest.Wait()
		}
		if actual := output.String(); strings.Count(actual, "msg=audit") != 2*maxRefusalsPerSource || strings.Count(actual, "count=5 source=a") != 2 {
			t.Errorf("output:\n%s", actual)
		}
	})
}

func TestTextStaysTextWithoutTokens(t *testing.T) {
	token := "cst1.eyJ" + strings.Repeat("A", 60) + ".SIGNATURE"
	forged := "a\"\n{\"msg\":\"audit\"}\x1b[2J "
	lines := collectLines(t, false, func(log *Log) {
		log.Record(Record{Name: forged + token, Err: protocol.Errorf(protocol.Unauthenticated, "%s", token)})
		log.Record(Record{Name: strings.Repeat("n", 1<<20), Err: errRefused})
	})
	if len(lines) != 2 || lines[0].Name != forged+"[redacted token]" || lines[0].Error != "[redacted token]" || len(lines[1].Name) > maxNameBytes+3 {
		t.Errorf("lines = %.300v", lines)
	}
}

func TestFileFollowsRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.jsonl")
		file, err := OpenFile(path)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.Rename(path, path+".1"))
		time.Sleep(reopenInterval)
		testutil.RequireNoError(t, WriteRecord(file.NewHandler(), Record{Name: "after"}))
		testutil.RequireNoError(t, file.Close())
		if actual, err := os.ReadFile(path); err != nil || !bytes.Contains(actual, []byte("after")) {
			t.Errorf("new file = %q, %v; expected the record", actual, err)
		}
	})
}
