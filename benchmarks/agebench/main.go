//go:build linux

// Command agebench compares a new cluster with one that has the history of ten years.
// benchmarks/README.md describes it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"text/tabwriter"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
)

var (
	binary          = flag.String("binary", "chainstore", "path of the chainstore binary")
	directory       = flag.String("dir", "", "directory of both clusters; those that it holds are reused")
	epochCount      = flag.Uint64("epochs", 20_000, "epochs per chain of the aged cluster")
	revocationCount = flag.Int("revocations", 100_000, "revoked tokens of the aged cluster")
	objectCount     = flag.Int("objects", 200_000, "objects per chain of the aged cluster")
	roundCount      = flag.Int("rounds", 3, "alternating measurements of each cluster")
	casePattern     = flag.String("run", "", "regular expression that selects cases")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compareClusters(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func compareClusters(ctx context.Context) error {
	pattern, err := regexp.Compile(*casePattern)
	if err != nil {
		return err
	}
	if *directory == "" {
		return errors.New("-dir is required")
	}
	var subjects []*subject
	for _, name := range []string{"new", "aged"} {
		s, err := prepareSubject(ctx, filepath.Join(*directory, name), name == "aged")
		if err != nil {
			return fmt.Errorf("prepare the %s cluster: %w", name, err)
		}
		defer s.close()
		subjects = append(subjects, s)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "case\tnew\taged\tratio of medians")
	for _, c := range listCases() {
		if !pattern.MatchString(c.name) {
			continue
		}
		values := make([][]float64, len(subjects))
		for range *roundCount {
			for index, s := range subjects {
				value, err := c.measure(ctx, s)
				if err != nil {
					return fmt.Errorf("%s in %s: %w", c.name, s.cluster.Directory(), err)
				}
				values[index] = append(values[index], value)
			}
		}
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.2f\n", c.name, values[0], values[1], computeMedian(values[1])/computeMedian(values[0]))
	}
	return nil
}

// prepareSubject starts the cluster in clusterDirectory, and builds its history if it is new.
func prepareSubject(ctx context.Context, clusterDirectory string, isAged bool) (*subject, error) {
	isBuilt := localcluster.Exists(clusterDirectory)
	if isAged && !isBuilt {
		if err := mountFirstChain(clusterDirectory); err != nil {
			return nil, err
		}
	}
	s, err := startSubject(ctx, clusterDirectory, isAged)
	if err != nil || isBuilt {
		return s, err
	}
	err = s.storeFixture(ctx)
	if err == nil && isAged {
		err = s.addHistory(ctx)
	} else if err == nil {
		// A listing asks every chain, so both clusters have two, of which one takes data.
		err = errors.Join(s.addChain(ctx), s.runCommand(ctx, "admin", "set-weight", "1", "0"))
	}
	if err != nil {
		s.close()
		return nil, err
	}
	// Both clusters are measured with processes that have just started.
	s.close()
	return startSubject(ctx, clusterDirectory, isAged)
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
