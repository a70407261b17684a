package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// RecoveryTimeout is the time within which appends succeed after failures stop.
const RecoveryTimeout = 15 * time.Second

// Violation is a result that a promise or a rule forbids.
type Violation struct {
	// Promise identifies the violated promise of docs/guarantees.md, or rule of docs/protocol.md.
	Promise string `json:"promise"`
	Message string `json:"message"`
	// Operations holds the offending operation, then any that it contradicts.
	Operations []*Operation `json:"operations"`
}

func (v Violation) String() string {
	lines := []string{v.Promise + ": " + v.Message}
	for _, operation := range v.Operations {
		lines = append(lines, operation.String())
	}
	return strings.Join(lines, "\n  ")
}

// Report is the result of Check.
type Report struct {
	// Outcomes counts operations by "KIND ok" or "KIND ERROR_CODE".
	Outcomes map[string]int `json:"outcomes"`
	// RecoveryCount is the number of fault-free periods in which recovery was checked.
	RecoveryCount int `json:"recovery_count"`
	// Violations are ordered by the end of the offending operation.
	Violations []Violation `json:"violations"`
}

// Err returns nil if there is no violation, and otherwise describes the first few.
func (r *Report) Err() error {
	const maxViolationCount = 5
	if len(r.Violations) == 0 {
		return nil
	}
	var text strings.Builder
	for _, violation := range r.Violations[:min(len(r.Violations), maxViolationCount)] {
		text.WriteString("\n" + violation.String())
	}
	return fmt.Errorf("history has %d violations:%s", len(r.Violations), text.String())
}

type checker struct {
	// operations are sorted by End.
	operations []*Operation
	clockSkew  int64
	report     Report
}

// Check verifies operations for durability, write-once, read-after-write, fencing and recovery.
// It assumes that no chain lost every copy of a record, and that every write under the recorded
// names is included.
// clockSkew bounds the difference between the recorders' clocks. Recovery is checked
// only after faults that the history lists.
func Check(operations []Operation, clockSkew time.Duration) *Report {
	c := &checker{clockSkew: int64(clockSkew), report: Report{Outcomes: map[string]int{}}}
	for index := range operations {
		c.operations = append(c.operations, &operations[index])
	}
	slices.SortStableFunc(c.operations, compareEnds)
	c.checkResults()
	files := c.collectEvidence()
	c.checkFiles(files)
	c.checkDuplicates(files)
	c.checkKeyRefusals()
	c.checkCats()
	c.checkObjects()
	c.checkFencing()
	c.checkRecovery()
	slices.SortStableFunc(c.report.Violations, func(a, b Violation) int { return compareEnds(a.Operations[0], b.Operations[0]) })
	return &c.report
}

func compareEnds(a, b *Operation) int { return cmp.Compare(a.End, b.End) }

// precedes reports whether earlier certainly ended before later started.
func (c *checker) precedes(earlier, later *Operation) bool {
	return earlier.End+c.clockSkew < later.Start
}

func (c *checker) addViolation(promise, message string, operations ...*Operation) {
	c.report.Violations = append(c.report.Violations, Violation{promise, message, operations})
}

func (c *checker) selectOperations(kinds ...Kind) []*Operation {
	return slices.DeleteFunc(slices.Clone(c.operations), func(o *Operation) bool { return !slices.Contains(kinds, o.Kind) })
}

// checkResults verifies what each operation shows by itself.
func (c *checker) checkResults() {
	for _, o := range c.operations {
		c.report.Outcomes[string(o.Kind)+" "+cmp.Or(string(o.Error), "ok")]++
		switch {
		case o.Error == protocol.DataLost || o.Error == protocol.ChecksumMismatch:
			c.addViolation("P1", "operation failed with "+string(o.Error), o)
		case o.Error == "" && (o.Kind == KindAppend || o.Kind == KindReserve || o.Kind == KindWrite):
			c.checkReceipt(o)
		}
	}
}

func (c *checker) checkReceipt(o *Operation) {
	if o.Copies < 2 {
		c.addViolation("R2", fmt.Sprintf("receipt has %d copies, expected at least 2", o.Copies), o)
	}
	file, err := protocol.ParseFileName(o.Result.Name)
	isAtTarget := file.Prefix == o.Name
	if o.Kind == KindWrite {
		isAtTarget = o.Result.Name == o.Name && o.Result.Offset == o.Offset
	}
	if err != nil || !isAtTarget || o.Result.Length != o.Length || o.Kind != KindReserve && o.Result.Checksum != o.Checksum {
		c.addViolation("P1", "receipt does not match the request", o)
	}
}

// checkCats verifies that Cat shows each earlier append, and shows it once although
// the append may have been stored on several chains.
func (c *checker) checkCats() {
	appendsByPrefix := map[string][]*Operation{}
	for _, o := range c.selectOperations(KindAppend) {
		appendsByPrefix[o.Name] = append(appendsByPrefix[o.Name], o)
	}
	for _, cat := range c.selectOperations(KindCat) {
		if cat.Error != "" {
			continue
		}
		counts := map[checksum.Sum]int{}
		for _, blob := range cat.Entries {
			counts[blob.Checksum]++
		}
		for _, o := range appendsByPrefix[cat.Name] {
			switch isUnique := o.Key == "" && o.Length >= cellBytes; {
			case counts[o.Checksum] == 0 && o.Error == "" && c.precedes(o, cat):
				c.addViolation("P3", "cat omits an append", cat, o)
			case counts[o.Checksum] > 1 && isUnique:
				c.addViolation("R4", "cat repeats an append", cat, o)
			}
		}
	}
}
