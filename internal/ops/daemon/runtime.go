package daemon

import (
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/resources"
)

// maxProcessorCount keeps the scheduler and the collector of each server small
// on a host that runs many.
const maxProcessorCount = 8

// configureRuntime applies each default that the environment does not override.
func configureRuntime(limits resources.Limits) {
	if os.Getenv("GOMAXPROCS") == "" {
		go platform.AdjustProcessorCount(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	}
	configureCollector(limits)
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

func newProfileServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
}
