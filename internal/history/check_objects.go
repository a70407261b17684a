package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/rivenmoor/chainstore/internal/protocol"
)

// objectStep is the effect of one operation on one object name. The zero value
// means that the object is absent.
type objectStep struct {
	operation *Operation
	value     Extent
}

// objectModel is a write-once register.
var objectModel = porcupine.Model{
	Init: func() any { return Extent{} },
	Step: func(state, input, _ any) (bool, any) {
		step, _ := input.(objectStep)
		switch isAbsent := state == (Extent{}); {
		case step.operation.Kind != KindPutObject:
			return state == step.value, state
		case step.operation.Error == protocol.Written:
			return !isAbsent && state != step.value, state
		case isAbsent:
			return true, step.value
		}
		return state == step.value || step.operation.Error != "", state
	},
}

// checkObjects verifies that the operations on each object name are linearizable.
func (c *checker) checkObjects() {
	steps := c.collectObjectSteps()
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		var calls []porcupine.Operation
		var operations []*Operation
		for _, step := range steps[name] {
			o := step.operation
			call := porcupine.Operation{Input: step, Call: o.Start, Return: o.End + c.clockSkew}
			if o.Kind == KindPutObject && o.Error != "" && o.mayTakeEffect() {
				call.Return = math.MaxInt64
			}
			calls, operations = append(calls, call), append(operations, o)
		}
		if !porcupine.CheckOperations(objectModel, calls) {
			c.addViolation("P2", fmt.Sprintf("object %q is not a linearizable write-once value", name), operations...)
		}
	}
}

func (c *checker) collectObjectSteps() map[string][]objectStep {
	steps := map[string][]objectStep{}
	for _, o := range c.selectOperations(KindPutObject, KindGetObject, KindStatObject) {
		switch {
		case o.Kind == KindPutObject && (o.mayTakeEffect() || o.Error == protocol.Written):
			value := Extent{Name: o.Name, Length: o.Length, Checksum: o.Checksum}
			if o.Error == "" && o.Result != value {
				c.addViolation("P1", "stored object does not match the request", o)
			}
			steps[o.Name] = append(steps[o.Name], objectStep{o, value})
		case o.Error == "" || o.Error == protocol.NotFound:
			steps[o.Name] = append(steps[o.Name], objectStep{o, o.Result})
		case o.Error == protocol.Unwritten:
			c.addViolation("P1", "a blob of the object is unwritten", o)
		}
	}
	names := slices.Sorted(maps.Keys(steps))
	for _, o := range c.selectOperations(KindListObjects) {
		if o.Error != "" {
			continue
		}
		listed := c.indexListing(o)
		for _, name := range selectWithPrefix(names, o.Name) {
			steps[name] = append(steps[name], objectStep{o, listed[name]})
			delete(listed, name)
		}
		if len(listed) > 0 {
			c.addViolation("P2", "listing has an object that no client stored under its prefix", o)
		}
	}
	return steps
}

// indexListing returns the entries of a listing by name.
func (c *checker) indexListing(o *Operation) map[string]Extent {
	listed := make(map[string]Extent, len(o.Entries))
	for _, entry := range o.Entries {
		listed[entry.Name] = entry
	}
	if len(listed) < len(o.Entries) {
		c.addViolation("P2", "listing repeats a name", o)
	}
	return listed
}

func selectWithPrefix(sortedNames []string, prefix string) []string {
	start, _ := slices.BinarySearch(sortedNames, prefix)
	end := start
	for end < len(sortedNames) && strings.HasPrefix(sortedNames[end], prefix) {
		end++
	}
	return sortedNames[start:end]
}
