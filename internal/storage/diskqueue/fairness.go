package diskqueue

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
)

// sharePercents is the part of the time left by the live log that each class gets while all are busy.
// urgentSharePercents replaces it while appends depend on the archiver for log space.
var (
	sharePercents       = [ClassCount]time.Duration{SmallRead: 30, Scan: 25, Archive: 25, Repair: 15, Scrub: 5}
	urgentSharePercents = [ClassCount]time.Duration{SmallRead: 15, Scan: 8, Archive: 70, Repair: 6, Scrub: 1}
)

// maxLag bounds the virtual time that an idle class can save. It lets a class that submits
// one operation at a time keep its share.
const maxLag = 200 * time.Millisecond

// fairQueue orders operations by start-time fair queueing among classes, in rotation
// among the clients of a class, and mostly in arrival order for one client.
type fairQueue struct {
	classes [ClassCount]classQueue
	// flows has the non-empty flows. Its iteration order is never used.
	flows map[flowKey]*flow
	// loads has the operations with a load, in arrival order.
	loads []*operation
	count int
	// virtualTime is the greatest virtual time at which an operation has started.
	virtualTime     time.Duration
	isArchiveUrgent bool
}

type classQueue struct {
	// rotation has the class's flows. The first one has the next turn.
	rotation []*flow
	cost     cost
	// virtualTime advances by the class's disk time divided by its share. It may wrap around,
	// so only differences are compared.
	virtualTime time.Duration
}

// flow holds the operations of one client in one class.
type flow struct{ operations []*operation }

// maxSortedBytes is the distance within which a client's loads of one file are put in ascending order.
const maxSortedBytes = 2 * turnBytes

// findPosition returns the index at which o joins the flow.
func (f *flow) findPosition(o *operation) int {
	// Finishing a client's oldest request first frees its memory and delivers bytes earlier.
	if o.isContinuation {
		return 0
	}
	// The parallel requests of one long read arrive in any order.
	followsClosely := func(other *operation) bool {
		if other.load == nil || other.load.file != o.load.file {
			return false
		}
		start, otherStart := o.load.ranges[0].Start, other.load.ranges[0].Start
		return start < otherStart && otherStart-start < maxSortedBytes
	}
	if o.load != nil {
		if index := slices.IndexFunc(f.operations, followsClosely); index >= 0 {
			return index
		}
	}
	return len(f.operations)
}

type flowKey struct {
	class  Class
	client admission.ClientID
}

func (o *operation) makeFlowKey() flowKey { return flowKey{o.Class, o.Caller.ID} }

func (f *fairQueue) hasFlow(o *operation) bool { return f.flows[o.makeFlowKey()] != nil }

func (f *fairQueue) add(o *operation) {
	class, owner := &f.classes[o.Class], f.flows[o.makeFlowKey()]
	if owner == nil {
		if f.flows == nil {
			f.flows = map[flowKey]*flow{}
		}
		owner = &flow{}
		f.flows[o.makeFlowKey()] = owner
		class.rotation = append(class.rotation, owner)
	}
	owner.operations = slices.Insert(owner.operations, owner.findPosition(o), o)
	class.cost += o.cost
	f.count++
	if o.load != nil {
		f.loads = append(f.loads, o)
	}
}

func (f *fairQueue) remove(o *operation) {
	class, owner := &f.classes[o.Class], f.flows[o.makeFlowKey()]
	owner.operations = deleteElement(owner.operations, o)
	if len(owner.operations) == 0 {
		delete(f.flows, o.makeFlowKey())
		class.rotation = deleteElement(class.rotation, owner)
	}
	class.cost -= o.cost
	f.count--
	if o.load != nil {
		f.loads = deleteElement(f.loads, o)
	}
}

// deleteElement takes constant time for the first element.
func deleteElement[Element any](elements []*Element, element *Element) []*Element {
	index := slices.Index(elements, element)
	if index == 0 {
		elements[0] = nil
		return elements[1:]
	}
	return slices.Delete(elements, index, index+1)
}

// computeLead returns how far class is ahead of its share.
func (f *fairQueue) computeLead(class Class) time.Duration {
	return max(f.classes[class].virtualTime-f.virtualTime, -maxLag)
}

// peek returns the operation that has the next turn. The queue must not be empty.
func (f *fairQueue) peek() *operation {
	selected := Live
	for class := range ClassCount {
		if len(f.classes[class].rotation) > 0 && (selected == Live || f.computeLead(class) < f.computeLead(selected)) {
			selected = class
		}
	}
	return f.classes[selected].rotation[0].operations[0]
}

// take removes the result of peek, and gives its class's next turn to another client.
func (f *fairQueue) take(o *operation) {
	f.remove(o)
	if owner := f.flows[o.makeFlowKey()]; owner != nil {
		class := &f.classes[o.Class]
		class.rotation = append(deleteElement(class.rotation, owner), owner)
	}
}

func (f *fairQueue) recordStart(class Class) {
	lead := f.computeLead(class)
	f.classes[class].virtualTime = f.virtualTime + lead
	f.virtualTime += max(lead, 0)
}

func (f *fairQueue) charge(class Class, busyTime time.Duration) {
	sharePercent := sharePercents[class]
	if f.isArchiveUrgent {
		sharePercent = urgentSharePercents[class]
	}
	f.classes[class].virtualTime += busyTime * 100 / sharePercent
}
