package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

func TestGatewayCallerPassesAnothersBacklog(t *testing.T) {
	var window sendWindow
	steps := []struct {
		tag      admission.Tag
		expected bool
		slot     windowSlot
	}{{tag: 1, expected: true}, {tag: 1}, {tag: 0}, {tag: 2, expected: true}, {tag: 2}}
	for index := range steps {
		step := &steps[index]
		o := &operation{ctx: admission.WithTag(t.Context(), step.tag), signal: platform.System{}.NewSignal()}
		if actual := window.acquire(&step.slot, o, minWindowBytes, time.Now()); actual != step.expected {
			t.Errorf("write %d with tag %d: acquire = %t, expected %t", index, step.tag, actual, step.expected)
		}
	}
	for index := range steps {
		window.release(&steps[index].slot, 0, time.Now())
	}
	if window.inFlightBytes != 0 || len(window.slotCounts) != 0 {
		t.Errorf("inFlightBytes=%d slotCounts=%v, expected an empty window", window.inFlightBytes, window.slotCounts)
	}
}
