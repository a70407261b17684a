//go:build linux

// Command diskbench measures a chainstore binary on emulated hard disks, and
// prints one JSON line per measurement. See benchmarks/README.md.
//
// The command starts itself in two further roles. A runner executes one case as
// process 1 of new mount, network and PID namespaces, so its exit, for any
// reason, ends every process and releases every mount. An emulator serves the
// runner's disks.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

const (
	roleVariable      = "DISKBENCH_ROLE"
	caseVariable      = "DISKBENCH_CASE"
	directoryVariable = "DISKBENCH_DIRECTORY"
)

var (
	binaryPath    = flag.String("binary", "chainstore", "chainstore binary to measure")
	scale         = flag.Float64("scale", 0.25, "factor for the default durations and sizes; 1 is the full length")
	durationFlag  = flag.Duration("duration", 0, "length of a timed interval (default: 3m for ingest and 1m otherwise, times -scale)")
	dataSizeFlag  = defineSizeFlag("data-size", "size of the data set (default: 16GiB, or 10GB for repair, times -scale)")
	packSizeFlag  = defineSizeFlag("pack-size", "the servers' --pack-size (default: 4GiB times -scale)")
	logSizeFlag   = defineSizeFlag("log-size", "size of a fast log disk (default: 12GiB times -scale)")
	prefixCount   = flag.Int("prefixes", 450, "number of prefixes")
	diskCountFlag = flag.Int("disks", 0, "hard disks per server (default: as the case states)")
	intervalFlag  = flag.Duration("interval", 0, "also print the appends' figures to stderr at this interval")
	noArchive     = flag.Bool("no-archive", false, "use the hard disks as data directories, as for a binary without archive disks")
	besideLoads   = flag.String("beside", "cat,readers-16,readers-256,get,random-reads,verify,repair", "loads of the beside cases; admitted-repair is repair without the epoch change that admits the server")
	serverFlags   = flag.String("server-flags", "", "further server flags, separated by spaces")
	hookCommand   = flag.String("hook", "", "shell command to start with each timed interval; server I serves pprof on 127.0.0.1:606I")
	logDirectory  = flag.String("log-dir", "", "directory in which to keep the servers' logs")
	lockPath      = flag.String("lock", "", "file to lock during each case, so that runs do not overlap")
	repeatCount   = flag.Int("repeat", 1, "number of runs of each case")
	caseTimeout   = flag.Duration("timeout", 20*time.Minute, "time after which a case is killed")
)

func defineSizeFlag(name, usage string) *int64 {
	sizeBytes := new(int64)
	flag.Func(name, usage, func(text string) error {
		parsed, err := humanize.ParseBytes(text)
		*sizeBytes = int64(parsed)
		return err
	})
	return sizeBytes
}

// applyScale returns override, or if that is zero the scaled fullValue.
func applyScale[T ~int64](override, fullValue T) T {
	if override > 0 {
		return override
	}
	return T(math.Round(float64(fullValue) * *scale))
}

func main() {
	log.SetFlags(log.Ltime)
	flag.Usage = printUsage
	flag.Parse()
	var err error
	switch os.Getenv(roleVariable) {
	case "emulator":
		err = serveDisks()
	case "runner":
		err = runCase(os.Getenv(caseVariable), os.Getenv(directoryVariable))
	default:
		err = superviseCases(flag.Args())
	}
	if err != nil {
		log.Fatal("diskbench: ", err)
	}
}

func printUsage() {
	fmt.Fprintln(os.Stderr, "Usage: diskbench [flags] CASE...\n\nCases:")
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		fmt.Fprintf(os.Stderr, "  %-18s %s\n", name, cases[name].description)
	}
	fmt.Fprintln(os.Stderr, "\nFlags:")
	flag.PrintDefaults()
}

func superviseCases(names []string) error {
	switch {
	case len(names) == 0:
		printUsage()
		return errors.New("expected at least one case")
	case !(*scale > 0) || *prefixCount < 1:
		return fmt.Errorf("-scale is %g and -prefixes is %d, expected positive values", *scale, *prefixCount)
	case os.Geteuid() != 0:
		return errors.New("namespaces and loop devices need root")
	}
	for _, name := range names {
		if cases[name].run == nil {
			return fmt.Errorf("unknown case %q; flags precede the cases, which -help lists", name)
		}
	}
	// The kernel sends Pdeathsig when the thread that started the runner ends.
	runtime.LockOSThread()
	var failures error
	for _, name := range slices.Repeat(names, max(*repeatCount, 0)) {
		err := superviseCase(name)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("case %s: %w", name, err))
		}
		if errors.Is(err, context.Canceled) {
			break
		}
	}
	return failures
}

func superviseCase(name string) error {
	if *lockPath != "" {
		lock, err := os.OpenFile(*lockPath, os.O_CREATE|os.O_RDONLY, 0o644)
		if err != nil {
			return err
		}
		defer lock.Close()
		log.Printf("%s: locking %s", name, *lockPath)
		if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
			return err
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, *caseTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "diskbench-")
	if err != nil {
		return err
	}
	defer os.Remove(directory)
	runner := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	runner.Env = append(os.Environ(), roleVariable+"=runner", caseVariable+"="+name, directoryVariable+"="+directory)
	runner.Stdout, runner.Stderr = os.Stdout, os.Stderr
	runner.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS,
		Pdeathsig: syscall.SIGKILL, Setsid: true,
	}
	err = runner.Run()
	return errors.Join(ctx.Err(), err)
}

func runCase(name, directory string) error {
	if os.Getpid() != 1 {
		return fmt.Errorf("%s is set outside a runner's namespaces", roleVariable)
	}
	if err := errors.Join(mountFilesystem("proc", "/proc", "proc", ""), mountFilesystem("tmpfs", directory, "tmpfs", ""), enableLoopback()); err != nil {
		return err
	}
	if *logDirectory == "" {
		*logDirectory = filepath.Join(directory, "logs")
	}
	if err := os.MkdirAll(*logDirectory, 0o755); err != nil {
		return err
	}
	return cases[name].run(&testbed{caseName: name, directory: directory})
}

func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
