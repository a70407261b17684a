// Command readbench measures the roofline of small reads: a server that only receives a request with TLS,
// reads 4 KiB of a cached file, computes their checksum and sends them. It has no index, epoch or admission.
// See journal/small-reads.md.
package main

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

const (
	blobBytes     = 4 << 10
	requestBytes  = 96
	checksumBytes = 8
	fileBytes     = 1 << 30
)

var (
	parentDirectory = flag.String("dir", "/dev/shm", "parent of the data file")
	address         = flag.String("address", "127.0.0.1:7100", "address of the server")
	connectionCount = flag.Int("connections", 256, "connections with one read in flight each")
	duration        = flag.Duration("duration", 5*time.Second, "timed interval")
	serverDirectory = flag.String("serve", "", "internal: run the server on this directory")
)

func main() {
	flag.Parse()
	run := runBenchmark
	if *serverDirectory != "" {
		run = runServer
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runServer() error {
	credentials, err := security.LoadCredentials(filepath.Join(*serverDirectory, "node"))
	if err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(*serverDirectory, "data"))
	if err != nil {
		return err
	}
	listener, err := credentials.Network().Listen(*address)
	for err == nil {
		var conn platform.Conn
		if conn, err = listener.Accept(); err == nil {
			go serveReads(conn, int(file.Fd()))
		}
	}
	return errors.Join(err, file.Close())
}

func serveReads(conn platform.Conn, descriptor int) {
	defer conn.Close()
	request, response := make([]byte, requestBytes), make([]byte, checksumBytes+blobBytes)
	for {
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		if _, err := syscall.Pread(descriptor, response[checksumBytes:], int64(binary.LittleEndian.Uint64(request))); err != nil {
			return
		}
		binary.LittleEndian.PutUint64(response, uint64(checksum.Compute(response[checksumBytes:])))
		if conn.WriteBuffers([][]byte{response}) != nil {
			return
		}
	}
}

// prepareDirectory writes the data file and the server's credentials, and returns the configuration of a client.
func prepareDirectory(directory string) (*tls.Config, error) {
	data := make([]byte, fileBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	if err := os.WriteFile(filepath.Join(directory, "data"), data, 0o600); err != nil {
		return nil, err
	}
	authority, err := security.CreateAuthority(filepath.Join(directory, "authority"), "readbench")
	if err == nil {
		err = authority.IssueNode(filepath.Join(directory, "node"), "server", []string{"127.0.0.1"}, security.KindServer)
	}
	if err != nil {
		return nil, err
	}
	return security.LoadClientTLS(filepath.Join(directory, "node", security.CAFileName))
}

func runBenchmark() error {
	directory, err := os.MkdirTemp(*parentDirectory, "readbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	config, err := prepareDirectory(directory)
	if err != nil {
		return err
	}
	server := exec.Command(os.Args[0], "-serve", directory, "-address", *address)
	server.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", platform.MaxProcessorCount))
	server.Stderr = os.Stderr
	if err := server.Start(); err != nil {
		return err
	}
	time.Sleep(time.Second)
	startTime := measureCPUTime(syscall.RUSAGE_SELF)
	readCount, err := runClients(platform.NewClientNetwork(config))
	_ = server.Process.Kill() // Wait follows either way.
	_ = server.Wait()         // It reports the signal.
	if err != nil {
		return err
	}
	fmt.Printf("reads_per_s=%.0f cpu_us=%.1f client_cpu_us=%.1f\n", readCount/duration.Seconds(),
		measureCPUTime(syscall.RUSAGE_CHILDREN)/readCount, (measureCPUTime(syscall.RUSAGE_SELF)-startTime)/readCount)
	return nil
}

// measureCPUTime returns microseconds.
func measureCPUTime(who int) float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage) // The arguments are valid.
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
}

func runClients(network platform.Network) (totalCount float64, err error) {
	var group errgroup.Group
	readCounts, endTime := make([]int, *connectionCount), time.Now().Add(*duration)
	for index := range readCounts {
		group.Go(func() (err error) {
			readCounts[index], err = readUntil(network, endTime)
			return err
		})
	}
	err = group.Wait()
	for _, readCount := range readCounts {
		totalCount += float64(readCount)
	}
	return totalCount, err
}

func readUntil(network platform.Network, endTime time.Time) (readCount int, err error) {
	conn, err := network.Dial(*address, *duration)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	request, response := make([]byte, requestBytes), make([]byte, checksumBytes+blobBytes)
	for ; time.Now().Before(endTime); readCount++ {
		binary.LittleEndian.PutUint64(request, rand.Uint64N(fileBytes-blobBytes))
		if err := conn.WriteBuffers([][]byte{request}); err != nil {
			return 0, err
		}
		if _, err := io.ReadFull(conn, response); err != nil {
			return 0, err
		}
		if uint64(checksum.Compute(response[checksumBytes:])) != binary.LittleEndian.Uint64(response) {
			return 0, errors.New("the response has a wrong checksum")
		}
	}
	return readCount, nil
}
