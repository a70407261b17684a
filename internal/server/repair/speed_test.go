package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

func TestSpeedExcludesTheTimeBeforeARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &speedMeter{runtime: platform.System{}}
		for range 2 {
			for _, expected := range []float64{0, 4096, 4096} {
				p.recordBytes(4096)
				if actual := p.measureSpeed(); actual != expected {
					t.Errorf("speed = %g bytes/s, expected %g", actual, expected)
				}
				time.Sleep(time.Second)
			}
			p.resetSpeed()
			time.Sleep(time.Hour)
		}
	})
}
