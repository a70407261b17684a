package daemon

import (
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

const (
	// maxProcessorCount keeps the scheduler and the collector of each server small
	// on a host that runs many.
	maxProcessorCount = 8
	memoryLimitBytes  = 400 << 20
	// garbagePercent lets a small heap grow fivefold between collections. Near
	// memoryLimitBytes the limit triggers them instead.
	garbagePercent = 400
	// reservedDescriptorCount is for segments, the catalog and outgoing connections.
	reservedDescriptorCount = 700
)

// configureRuntime applies each default that the environment does not override.
func configureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessorCount {
		runtime.GOMAXPROCS(maxProcessorCount)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}

// computeConnectionLimit returns the file descriptors that clients may use, or
// zero if there is no limit.
func computeConnectionLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil || limit.Cur > 1<<30 {
		return 0
	}
	return max(int(limit.Cur)-reservedDescriptorCount, int(limit.Cur)/2)
}

func newProfileServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
}
