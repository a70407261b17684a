package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// objectStep is what one operation put or saw under one object name. The zero value
// means that it found the object absent.
type objectStep struct {
	operation *Operation
	value     Descriptor
}

// showsObject reports whether the step proves that the object exists.
func (s objectStep) showsObject() bool {
	return s.value != Descriptor{} && (s.operation.Error == "" || s.operation.Error == protocol.Written)
}

// checkObjects verifies that the operations on each object name are linearizable.
func (c *checker) checkObjects() {
	steps := c.collectObjectSteps()
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		c.checkObject(name, steps[name])
	}
}

// checkObject uses that a write-once value changes at one instant: no later than the
// end of the first step that shows it, and no earlier than the start of the put that
// won and of each step that misses it. A general search takes exponential time when
// many puts have an unknown outcome.
func (c *checker) checkObject(name string, steps []objectStep) {
	slices.SortStableFunc(steps, func(a, b objectStep) int { return compareEnds(a.operation, b.operation) })
	firstIndex := slices.IndexFunc(steps, objectStep.showsObject)
	if firstIndex < 0 {
		return
	}
	first := steps[firstIndex].operation
	rejected := map[Descriptor]bool{}
	var winner objectStep
	for _, step := range steps {
		switch {
		case step.value == Descriptor{} && c.precedes(first, step.operation):
			c.addViolation("P3", fmt.Sprintf("object %q is absent after it was seen", name), step.operation, first)
		case !step.showsObject():
		case step.operation.Error == protocol.Written:
			rejected[step.value] = true
		case winner.operation == nil:
			winner = step
		case winner.value != step.value:
			c.addViolation("P2", fmt.Sprintf("object %q has two values", name), step.operation, winner.operation)
		}
	}
	if !slices.ContainsFunc(steps, func(step objectStep) bool {
		o := step.operation
		return o.Kind == KindPutObject && o.mayTakeEffect() && !c.precedes(first, o) && !rejected[step.value] && (winner.operation == nil || winner.value == step.value)
	}) {
		c.addViolation("P2", fmt.Sprintf("object %q exists, but no put can have won", name), first)
	}
}

func (c *checker) collectObjectSteps() map[string][]objectStep {
	steps := map[string][]objectStep{}
	for _, o := range c.selectOperations(KindPutObject, KindGetObject, KindStatObject) {
		switch {
		case o.Kind == KindPutObject && (o.mayTakeEffect() || o.Error == protocol.Written):
			value := Descriptor{Name: o.Name, Length: o.Length, Checksum: o.Checksum}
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
func (c *checker) indexListing(o *Operation) map[string]Descriptor {
	listed := make(map[string]Descriptor, len(o.Entries))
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
