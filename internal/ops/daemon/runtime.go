package daemon

import (
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// maxProcessorCount keeps the scheduler and the collector of each server small
	// on a host that runs many.
	maxProcessorCount = 8
	// The soft memory limit grows with the connections. Otherwise their stacks and buffers
	// alone exceed it, and the collector runs continuously. See journal/many-connections.md.
	memoryLimitBytes      = 400 << 20
	connectionMemoryBytes = 22 << 10
	memoryLimitInterval   = 250 * time.Millisecond
	// It also grows with the memory of requests and responses, beyond includedAdmittedBytes.
	includedAdmittedBytes = 256 << 20
	admittedStepBytes     = 32 << 20
	// garbagePercent lets a small heap grow fivefold between collections. Near
	// memoryLimitBytes the limit triggers them instead.
	garbagePercent = 400
	// reservedDescriptorCount is for segments, the catalog and outgoing connections.
	reservedDescriptorCount = 700
)

// configureRuntime applies each default that the environment does not override.
func configureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		go platform.AdjustProcessorCount(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}

// newDescriptorPool returns the file descriptors that accepted connections may use.
func newDescriptorPool() (*semaphore.Weighted, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	count := int64(min(limit.Cur, math.MaxInt32))
	return semaphore.NewWeighted(max(count-reservedDescriptorCount, count/2)), nil
}

// limitConnections returns an http.Server.ConnState that closes each connection
// for which descriptors has no unit.
func limitConnections(descriptors *semaphore.Weighted) func(net.Conn, http.ConnState) {
	var admitted sync.Map
	return func(conn net.Conn, state http.ConnState) {
		switch {
		case state == http.StateNew && descriptors.TryAcquire(1):
			admitted.Store(conn, nil)
		case state == http.StateNew:
			_ = conn.Close()
		case state == http.StateClosed || state == http.StateHijacked:
			if _, wasAdmitted := admitted.LoadAndDelete(conn); wasAdmitted {
				descriptors.Release(1)
			}
		}
	}
}

// computeMemoryLimit moves in steps, because setting the limit stops the world. A buffer
// can be a quarter larger than the bytes that are admitted for it.
func computeMemoryLimit(connectionCount, admittedBytes int) int64 {
	extraBytes := max(admittedBytes+admittedBytes/4-includedAdmittedBytes, 0) / admittedStepBytes * admittedStepBytes
	return memoryLimitBytes + int64(extraBytes) + int64(connectionCount/1024*1024)*connectionMemoryBytes
}

// adjustMemoryLimit never returns, unless the environment sets the limit.
func adjustMemoryLimit(countConnections func() int, memory *admission.Controller) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	limitBytes := int64(memoryLimitBytes)
	for range time.Tick(memoryLimitInterval) {
		if next := computeMemoryLimit(countConnections(), memory.SumStatus().UsedBytes); next != limitBytes {
			limitBytes = next
			debug.SetMemoryLimit(limitBytes)
		}
	}
}

func newProfileServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
}
