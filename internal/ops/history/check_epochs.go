package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// appendAllowance is the time that one append may take on a recovered cluster
// before it counts as delayed.
const appendAllowance = 2 * time.Second

// epochWitness is the first operation that showed an epoch to be committed.
type epochWitness struct {
	epoch     uint64
	operation *Operation
}

// checkFencing verifies that no server in an older epoch served a request that named its epoch.
func (c *checker) checkFencing() {
	witnesses := map[uint32][]epochWitness{} // By chain; both epochs and ends increase.
	for _, o := range c.operations {
		chain, epoch := o.Chain, o.Epoch
		if o.Kind != KindEpoch {
			file, _ := protocol.ParseFileName(o.Result.Name) // Any other name gives epoch 0.
			chain, epoch = file.Chain, file.Epoch.Number
		}
		known := witnesses[chain]
		if len(known) == 0 || epoch > known[len(known)-1].epoch {
			witnesses[chain] = append(known, epochWitness{epoch, o})
		}
	}
	for _, o := range c.operations {
		isServed := o.Error == "" || o.Error == protocol.Unwritten || o.Error == protocol.Written || o.Error == protocol.NotFound
		if o.Server == "" || !isServed {
			continue
		}
		known := witnesses[o.Chain]
		index := sort.Search(len(known), func(index int) bool { return known[index].epoch > o.Epoch })
		if index < len(known) && c.precedes(known[index].operation, o) {
			message := fmt.Sprintf("server %s served a request in epoch %d after epoch %d was committed", o.Server, o.Epoch, known[index].epoch)
			c.addViolation("P4", message, o, known[index].operation)
		}
	}
}

// recovery is a period without faults that follows lastFault.
type recovery struct {
	lastFault *Operation
	end       int64
}

func (c *checker) findRecoveries() []recovery {
	faults := c.selectOperations(KindFault)
	slices.SortStableFunc(faults, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	var recoveries []recovery
	var lastFault *Operation
	for index, fault := range faults {
		if lastFault == nil || fault.End > lastFault.End {
			lastFault = fault
		}
		end := int64(math.MaxInt64)
		if index+1 < len(faults) {
			end = faults[index+1].Start - c.clockSkew
		}
		if min(end, c.operations[len(c.operations)-1].End) > lastFault.End+int64(RecoveryTimeout) {
			recoveries = append(recoveries, recovery{lastFault, end})
		}
	}
	return recoveries
}

// checkRecovery verifies that once no fault was active for RecoveryTimeout, no
// append fails, none that started before is still waiting, and no later one takes that long.
func (c *checker) checkRecovery() {
	recoveries := c.findRecoveries()
	c.report.RecoveryCount = len(recoveries)
	for _, o := range c.selectOperations(KindAppend) {
		// A refusal of a direct request or of a misused key is correct. Excess load is a fault that the history lists.
		if o.Server != "" || o.Error == protocol.InvalidArgument && o.Key != "" {
			continue
		}
		first := sort.Search(len(recoveries), func(index int) bool { return recoveries[index].end > o.Start })
		for _, r := range recoveries[first:] {
			deadline := r.lastFault.End + int64(RecoveryTimeout) + c.clockSkew
			if o.End <= deadline {
				break
			}
			isOverdue := o.Start < deadline-int64(appendAllowance) || min(o.End, r.end)-o.Start > int64(RecoveryTimeout)
			if isOverdue || o.Error != "" && o.End < r.end {
				message := fmt.Sprintf("append had not succeeded %v after the last fault ended", time.Duration(o.End-r.lastFault.End))
				c.addViolation("P5", message, o, r.lastFault)
			}
		}
	}
}
