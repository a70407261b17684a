// Package xs has the switches and timers of an experiment.
package xs

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"strconv"
	"sync/atomic"
	"time"
)

// Int returns the environment variable X_name, or fallback.
func Int(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return value
	}
	return fallback
}

// The first 9 are means in microseconds or counts. The others are sums in milliseconds per second.
var names = []string{"q", "build", "acc", "ws", "sync", "commit", "total", "n", "procs", "BUILDER", "COPY", "WRITER", "SEND", "MUTEX"}
var counters [16]struct {
	sum, count atomic.Int64
	_          [48]byte
}

// Add records a sample.
func Add(index int, value int64) {
	counters[index].sum.Add(value)
	counters[index].count.Add(1)
}

// Since records the microseconds since unixNanos.
func Since(index int, unixNanos int64) { Add(index, (time.Now().UnixNano()-unixNanos)/1000) }

func init() {
	if directory := os.Getenv("X_PPROF"); directory != "" {
		go func() {
			time.Sleep(1500 * time.Millisecond)
			file, _ := os.Create(fmt.Sprint(directory, "/", os.Getpid(), ".pprof"))
			_ = pprof.StartCPUProfile(file)
			time.Sleep(3 * time.Second)
			pprof.StopCPUProfile()
		}()
	}
	if os.Getenv("X_STAGES") == "" {
		return
	}
	go func() {
		var lastWait float64
		for {
			time.Sleep(time.Second)
			line := ""
			Add(8, int64(runtime.GOMAXPROCS(0)))
			samples := []metrics.Sample{{Name: "/sync/mutex/wait/total:seconds"}}
			metrics.Read(samples)
			Add(13, int64((samples[0].Value.Float64()-lastWait)*1e6))
			lastWait = samples[0].Value.Float64()
			isBusy := counters[2].count.Load() > 100
			for index, name := range names {
				if count := counters[index].count.Swap(0); count > 0 {
					if index > 8 {
						count = 1000
					}
					line += fmt.Sprintf("%s=%d ", name, counters[index].sum.Swap(0)/count)
				}
			}
			if isBusy {
				file, _ := os.OpenFile(fmt.Sprint(os.Getenv("X_STAGES"), "/stage.", os.Getpid()), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
				fmt.Fprintln(file, line)
				file.Close()
			}
		}
	}()
}
