//go:build linux

// Command bytebench measures the CPU time of each pass over a blob's bytes, on one core and on all at once.
// Their sum is the roofline of journal/large-blobs.md.
package main

import (
	"crypto/aes"
	"crypto/cipher"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
)

const (
	recordBytes = 16 << 10
	stepBytes   = 128 << 10
	// uncachedBytes per task exceed the last-level cache.
	uncachedBytes = 64 << 20
)

var (
	directory = flag.String("dir", "/dev/shm", "a directory on tmpfs, with 64 MiB per core")
	duration  = flag.Duration("duration", 300*time.Millisecond, "the time of each measurement")
)

// A pass returns a function that processes stepBytes. uncached returns the next bytes that are not in the cache.
type pass func(uncached func() []byte) (step, cleanUp func())

func main() {
	flag.Parse()
	memory := check(unix.Mmap(-1, 0, runtime.NumCPU()*uncachedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages work too.
	clear(memory)
	fmt.Printf("ns of CPU per byte with 1 and %d tasks\n", runtime.NumCPU())
	for _, p := range []struct {
		name  string
		start pass
	}{
		{"AES-GCM", sealRecords},
		{"CRC-64, cached", inMemory(func(cached, _ []byte) { checksum.Compute(cached[:stepBytes]) })},
		{"CRC-64, uncached", inMemory(func(_, uncached []byte) { checksum.Compute(uncached) })},
		{"copy, cached", inMemory(func(cached, _ []byte) { copy(cached, cached[stepBytes:]) })},
		{"copy from memory", inMemory(func(cached, uncached []byte) { copy(cached, uncached) })},
		{"copy to memory", inMemory(func(cached, uncached []byte) { copy(uncached, cached) })},
		{"TCP hop, BBR", transferOverTCP("bbr")},
		{"TCP hop, CUBIC", transferOverTCP("cubic")},
		{"tmpfs, overwrite", writeFile(false)},
		{"tmpfs, append and free", writeFile(true)},
	} {
		fmt.Printf("%-23s %.3f %.3f\n", p.name, measurePass(p.start, memory[:uncachedBytes]), measurePass(p.start, memory))
	}
}

func check[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measurePass runs one task for each uncachedBytes of memory, and returns the nanoseconds of CPU per byte.
func measurePass(start pass, memory []byte) float64 {
	var steps []func()
	for ; len(memory) > 0; memory = memory[uncachedBytes:] {
		own, offset := memory, 0
		step, cleanUp := start(func() []byte {
			offset = (offset + stepBytes) % uncachedBytes
			return own[offset:][:stepBytes]
		})
		defer cleanUp()
		steps = append(steps, step)
	}
	var group sync.WaitGroup
	var stepCount atomic.Int64
	startCPUTime, endTime := measureCPUTime(), time.Now().Add(*duration)
	for _, step := range steps {
		group.Go(func() {
			count := int64(0)
			for ; time.Now().Before(endTime); count++ {
				step()
			}
			stepCount.Add(count)
		})
	}
	group.Wait()
	return float64(measureCPUTime()-startCPUTime) / float64(stepCount.Load()*stepBytes)
}

func inMemory(process func(cached, uncached []byte)) pass {
	return func(uncached func() []byte) (step, cleanUp func()) {
		cached := make([]byte, 2*stepBytes)
		clear(cached)
		return func() { process(cached, uncached()) }, func() {}
	}
}

func sealRecords(func() []byte) (step, cleanUp func()) {
	aead := check(cipher.NewGCM(check(aes.NewCipher(make([]byte, 16)))))
	record, nonce := make([]byte, recordBytes, 2*recordBytes), make([]byte, aead.NonceSize())
	return func() {
		for range stepBytes / recordBytes {
			aead.Seal(record[:0], nonce, record, nil)
		}
	}, func() {}
}

func transferOverTCP(congestionControl string) pass {
	return func(func() []byte) (step, cleanUp func()) {
		listener := check(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
			_ = raw.Control(func(descriptor uintptr) { // The socket is open.
				err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
			})
			return err
		}}
		sender := check(dialer.Dial("tcp", listener.Addr().String()))
		receiver := check(listener.Accept())
		go func() {
			defer receiver.Close()
			for data, err := make([]byte, stepBytes), error(nil); err == nil; {
				_, err = io.ReadFull(receiver, data)
			}
		}()
		data := make([]byte, stepBytes)
		return func() { check(sender.Write(data)) }, func() { _ = sender.Close() }
	}
}

func writeFile(isAppend bool) pass {
	return func(uncached func() []byte) (step, cleanUp func()) {
		file := check(os.CreateTemp(*directory, "bytebench"))
		check(0, os.Remove(file.Name()))
		offset := int64(0)
		step = func() {
			if offset == 0 && isAppend {
				check(0, file.Truncate(0))
			}
			check(file.WriteAt(uncached(), offset))
			offset = (offset + stepBytes) % uncachedBytes
		}
		for step(); offset > 0; {
			step()
		}
		return step, func() { _ = file.Close() }
	}
}
