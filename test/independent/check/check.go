// Package check judges a history against the documented promises. It contacts no cluster.
//
// Bytes are written once, so every positive response must agree with the final
// read-back, and no negative response may omit what was acknowledged before its request.
package check

import (
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// Input is everything that was recorded in one namespace.
type Input struct {
	Operations []*history.Operation
	Faults     []*history.Fault
	// ClockSkew bounds the difference between any two clocks, the servers' included.
	ClockSkew time.Duration
}

// Verdict is the result for one promise.
type Verdict struct {
	Name, Promise  string
	AssertionCount int
	Violations     []string
	// Note holds a measurement that the verdict does not depend on.
	Note string
}

// require counts an assertion, and records a violation unless it holds.
func (v *Verdict) require(holds bool, format string, arguments ...any) {
	v.AssertionCount++
	if !holds {
		v.Violations = append(v.Violations, fmt.Sprintf(format, arguments...))
	}
}

// Result returns PASS, FAIL, or UNTESTED if the history has nothing that the promise applies to.
func (v *Verdict) Result() string {
	switch {
	case len(v.Violations) > 0:
		return "FAIL"
	case v.AssertionCount == 0:
		return "UNTESTED"
	default:
		return "PASS"
	}
}

var promises = []struct {
	name, text string
	check      func(*index, *Verdict)
}{
	{"P1", "acknowledged bytes stay readable", (*index).checkDurability},
	{"P2", "each byte is written at most once", (*index).checkWriteOnce},
	{"P3", "later reads see an acknowledged write", (*index).checkVisibility},
	{"P4", "a superseded epoch is refused", (*index).checkFencing},
	{"P5", "appends succeed within 15 s after a fault", (*index).checkLiveness},
	{"R18", "reads and slow clients cause no epoch change and no failed append", (*index).checkIsolation},
	{"receipts", "a receipt describes its request and at least 2 copies", (*index).checkReceipts},
	{"retries", "a key or a pinned append stores one blob", (*index).checkRetries},
	{"objects", "a name has one content", (*index).checkObjects},
	{"handover", "a key keeps its receipt when its slot moves", (*index).checkHandovers},
	{"cat", "each blob once, in the order of the calls", (*index).checkStreams},
	{"frames", "a stream's acknowledged frames are read once and in order", (*index).checkFrames},
	{"errors", "a valid request gets only documented errors", (*index).checkErrors},
	{"recovery", "the cluster becomes healthy without an operator", (*index).checkRecovery},
}

// Run returns one verdict for each promise.
func Run(input Input) []*Verdict {
	indexed := newIndex(input)
	var verdicts []*Verdict
	for _, promise := range promises {
		verdict := &Verdict{Name: promise.name, Promise: promise.text}
		promise.check(indexed, verdict)
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}

// WriteReport prints each verdict with up to maxViolations of its violations.
func WriteReport(output io.Writer, verdicts []*Verdict, maxViolations int) {
	for _, verdict := range verdicts {
		fmt.Fprintf(output, "%-8s %-8s %s: assertions=%d violations=%d %s\n",
			verdict.Result(), verdict.Name, verdict.Promise, verdict.AssertionCount, len(verdict.Violations), verdict.Note)
		for _, violation := range verdict.Violations[:min(len(verdict.Violations), maxViolations)] {
			fmt.Fprintf(output, "    %s\n", violation)
		}
	}
}
