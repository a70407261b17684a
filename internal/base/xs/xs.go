package xs

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync/atomic"
	"time"
)

func Int(n string, d int) int {
	if v, e := strconv.Atoi(os.Getenv("X_" + n)); e == nil {
		return v
	}
	return d
}

var names = []string{"queue", "built", "accept", "wstart", "synced", "commit", "total", "bsize", "loops", "procs", "mutexms"}
var s [16]struct {
	sum, n atomic.Int64
	_      [48]byte
}

func Add(i int, v int64) {
	if v < 50000 {
		s[i].sum.Add(v)
		s[i].n.Add(1)
	}
}
func Since(i int, ns int64) { Add(i, (time.Now().UnixNano()-ns)/1000) }
func init() {
	if os.Getenv("X_STAGES") == "" {
		return
	}
	go func() {
		var lm float64
		for {
			time.Sleep(time.Second)
			o := ""
			Add(9, int64(runtime.GOMAXPROCS(0)))
			m := []metrics.Sample{{Name: "/sync/mutex/wait/total:seconds"}}
			metrics.Read(m)
			Add(10, int64((m[0].Value.Float64()-lm)*1e3))
			lm = m[0].Value.Float64()
			for i, n := range names {
				if c := s[i].n.Swap(0); c > 0 {
					o += fmt.Sprintf("%s=%d ", n, s[i].sum.Swap(0)/c)
				}
			}
			os.WriteFile(fmt.Sprint(os.Getenv("X_STAGES"), "/stage.", os.Getpid()), []byte(o), 0o644)
		}
	}()
}
