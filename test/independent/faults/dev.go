package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

const startTimeout = 2 * time.Minute

// RunDevCluster starts `chainstore dev` in the new directory, calls use, and stops every process.
func RunDevCluster(ctx context.Context, binary, directory string, arguments []string, use func(*Cluster) error) error {
	logPath := directory + ".log"
	command, err := startProcess(append([]string{binary, "dev", "--dir", directory}, arguments...), logPath, syscall.SIGTERM)
	if err != nil {
		return err
	}
	running, markExited := context.WithCancel(ctx)
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // An early exit is reported below, with the output.
		markExited()
		close(exited)
	}()
	defer func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It fails only if the process has exited.
		<-exited
	}()

	var cluster *Cluster
	err = waitUntil(running, startTimeout, func() (err error) {
		cluster, err = OpenCluster(directory)
		return err
	})
	if err != nil {
		output, _ := os.ReadFile(logPath)
		return fmt.Errorf("start chainstore dev: %w\n%s", err, output)
	}
	err = use(cluster)
	return errors.Join(err, cluster.Close())
}
