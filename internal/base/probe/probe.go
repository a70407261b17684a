// Package probe holds temporary timers. It writes to the directory $PROBE.
package probe

import (
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

type Timer struct {
	name       string
	sum, count atomic.Int64
	_          [64]byte
}

var (
	timers []*Timer
	file   *os.File
	mutex  sync.Mutex
	lines  []byte
)

func New(name string) *Timer { t := &Timer{name: name}; timers = append(timers, t); return t }

func (t *Timer) Add(d time.Duration, weight int) {
	t.sum.Add(int64(d) * int64(weight))
	t.count.Add(int64(weight))
}

func Setting(name string, fallback int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return fallback
}

// Event records an interval that ends now.
func Event(name string, d time.Duration) {
	if file == nil {
		return
	}
	mutex.Lock()
	lines = fmt.Appendf(lines, "E %d %s %d\n", time.Now().UnixMicro(), name, d.Microseconds())
	mutex.Unlock()
}

func init() {
	directory := os.Getenv("PROBE")
	if directory == "" || len(os.Args) < 2 || os.Args[1] != "server" && os.Args[1] != "bench" {
		return
	}
	file, _ = os.Create(fmt.Sprintf("%s/%s-%d", directory, os.Args[1], os.Getpid()))
	if os.Getenv("PROBE_PPROF") != "" {
		runtime.SetMutexProfileFraction(20)
		listener, _ := net.Listen("unix", fmt.Sprintf("%s/%d.sock", directory, os.Getpid()))
		go http.Serve(listener, nil)
	}
	go func() {
		count := 0
		for {
			start := time.Now()
			time.Sleep(4 * time.Millisecond)
			if d := time.Since(start); d > 14*time.Millisecond {
				Event("late", d)
			}
			if c := runtime.GOMAXPROCS(0); c != count {
				count = c
				Event(fmt.Sprint("P", c), 0)
			}
		}
	}()
	go func() {
		samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/sync/mutex/wait/total:seconds"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/heap/live:bytes"}}
		var cycles uint64
		for tick := 0; ; tick++ {
			time.Sleep(10 * time.Millisecond)
			metrics.Read(samples[:1])
			if c := samples[0].Value.Uint64(); c != cycles {
				cycles = c
				Event("gc", 0)
			}
			if tick%25 != 0 {
				continue
			}
			metrics.Read(samples)
			mutex.Lock()
			now := time.Now().UnixMicro()
			for _, t := range timers {
				if c := t.count.Swap(0); c > 0 {
					lines = fmt.Appendf(lines, "T %d %s %d %d\n", now, t.name, t.sum.Swap(0), c)
				}
			}
			stat, _ := os.ReadFile("/proc/self/stat")
			lines = fmt.Appendf(lines, "M %d %d %d %f %f %d %s", now, cycles, samples[1].Value.Uint64(), samples[2].Value.Float64(), samples[3].Value.Float64(), samples[4].Value.Uint64(), stat)
			out := lines
			lines = nil
			mutex.Unlock()
			file.Write(out)
		}
	}()
}
