package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// healthTimeout covers the longest probation and the repair after it.
const healthTimeout = 3 * time.Minute

// The roles of a healthy chain, in chain order.
var roles = []string{"head", "middle", "tail"}

// findChainPrefixes appends under new prefixes until each chain has one.
func (t *Testbed) findChainPrefixes(ctx context.Context, chainCount int) error {
	t.chainPrefixes = make([]string, chainCount)
	for index := 0; slices.Contains(t.chainPrefixes, ""); index++ {
		prefix := "probe/" + strconv.Itoa(index)
		chain, err := t.appendProbe(ctx, prefix)
		if err != nil {
			return err
		}
		t.chainPrefixes[chain] = prefix
	}
	return nil
}

// appendProbe calls AppendBlob, and returns the chain of the receipt.
func (t *Testbed) appendProbe(ctx context.Context, prefix string) (chain uint32, err error) {
	appended, err := t.AppendBlob(ctx, prefix)
	if err != nil {
		return 0, err
	}
	file, err := protocol.ParseFileName(appended.Result.Name)
	return file.Chain, err
}

// appendToChain appends until a receipt is from expectedChain, and fails if any append does. A pinned append
// skips a full chain, and the first chain of prefix changes with the weights, so each repetition has another prefix.
func (t *Testbed) appendToChain(ctx context.Context, expectedChain uint32, prefix string) error {
	nextPrefix := prefix
	for receiptCount := 0; ; receiptCount++ {
		chain, err := t.appendProbe(ctx, nextPrefix)
		if err != nil {
			return fmt.Errorf("after %d receipts of other chains: %w", receiptCount, err)
		}
		if chain == expectedChain {
			return nil
		}
		nextPrefix = prefix + "-" + strconv.Itoa(receiptCount)
	}
}

// AppendBlob makes one small, recorded append that is pinned to the first chain of prefix.
func (t *Testbed) AppendBlob(ctx context.Context, prefix string) (history.Operation, error) {
	appended := t.Client.Append(ctx, prefix, rand.Uint64(), 1000, true, "")
	if appended.Error != "" {
		return appended, fmt.Errorf("append to %s: %s", prefix, appended.Message)
	}
	return appended, nil
}

// WaitForAppends returns the time until every chain has acknowledged an append.
// It fails if that exceeds history.RecoveryTimeout, so it is called when faults stop.
func (t *Testbed) WaitForAppends(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, history.RecoveryTimeout)
	defer cancel()
	var group errgroup.Group
	for chain, prefix := range t.chainPrefixes {
		group.Go(func() error {
			if err := t.appendToChain(ctx, uint32(chain), prefix); err != nil {
				return fmt.Errorf("P5: chain %d acknowledged nothing within %v: %w", chain, history.RecoveryTimeout, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return time.Since(start), err
}

// WaitForAppendsWithoutProof replaces WaitForAppends while the only server that has some records of a single
// chain is down. A plain and a pinned append must both succeed within history.RecoveryTimeout. The retry of a
// pinned append waits for a proof of absence, so it is replaced by a new append, whose first attempt needs none.
func (t *Testbed) WaitForAppendsWithoutProof(ctx context.Context) error {
	const attemptTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, history.RecoveryTimeout)
	defer cancel()
	if appended := t.Client.Append(ctx, t.chainPrefixes[0], rand.Uint64(), 1000, false, ""); appended.Error != "" {
		return fmt.Errorf("P5: no plain append was acknowledged within %v: %s", history.RecoveryTimeout, appended.Message)
	}
	for {
		deadline := time.Now().Add(attemptTimeout)
		attemptContext, cancelAttempt := context.WithDeadline(ctx, deadline)
		_, err := t.AppendBlob(attemptContext, t.chainPrefixes[0])
		// The client reads the clock itself, so it can return before the context's timer fires.
		hasTimedOut := !time.Now().Before(deadline)
		cancelAttempt()
		if err == nil {
			return nil
		}
		if !hasTimedOut || ctx.Err() != nil {
			return fmt.Errorf("P5: no pinned append was acknowledged within %v: %w", history.RecoveryTimeout, err)
		}
	}
}

// FetchChains returns the status of every chain.
func (t *Testbed) FetchChains(ctx context.Context) ([]client.ChainStatus, error) {
	status, err := t.admin.Status(ctx)
	return status.Chains, err
}

// WaitForChain waits until the status of chain satisfies condition, and returns it.
func (t *Testbed) WaitForChain(ctx context.Context, chain int, description string, condition func(client.ChainStatus) bool) (client.ChainStatus, error) {
	var latest client.ChainStatus
	err := platform.PollUntil(ctx, healthTimeout, func() error {
		chains, err := t.FetchChains(ctx)
		if err != nil {
			return err
		}
		latest = chains[chain]
		if !condition(latest) {
			return fmt.Errorf("chain %d is not %s: %s", chain, description, formatJSON(latest))
		}
		return nil
	})
	if err == nil {
		t.recorder.RecordEpoch(uint32(chain), latest.Epoch)
	}
	return latest, err
}

// isHealthy reports whether a chain has 3 full members that lack nothing, and only final seals.
func isHealthy(chain client.ChainStatus) bool {
	return chain.Writable && len(chain.Members) == len(roles) && len(chain.ProvisionalSeals) == 0 &&
		!slices.ContainsFunc(chain.Members, func(member client.MemberStatus) bool {
			return member.Role == "repairing" || member.MissingBytes == nil || *member.MissingBytes > 0
		})
}

// WaitUntilHealthy waits for every chain to be healthy.
func (t *Testbed) WaitUntilHealthy(ctx context.Context) error {
	for chain := range t.chainPrefixes {
		if _, err := t.WaitForChain(ctx, chain, "healthy", isHealthy); err != nil {
			return err
		}
	}
	return nil
}

// ListMembers waits for a chain to be healthy, and returns its members in chain order and its epoch.
func (t *Testbed) ListMembers(ctx context.Context, chain int) (names []string, epoch uint64, err error) {
	status, err := t.WaitForChain(ctx, chain, "healthy", isHealthy)
	for _, member := range status.Members {
		names = append(names, member.Name)
	}
	return names, status.Epoch, err
}

// WaitForRemoval waits until chain takes writes without the server called name.
func (t *Testbed) WaitForRemoval(ctx context.Context, chain int, name string) (client.ChainStatus, error) {
	return t.WaitForChain(ctx, chain, "writable without "+name, func(status client.ChainStatus) bool {
		return status.Writable && slices.Contains(status.Absent, name)
	})
}

// CountEpochs returns the sum of all chains' epoch numbers.
func (t *Testbed) CountEpochs(ctx context.Context) (uint64, error) {
	chains, err := t.FetchChains(ctx)
	var count uint64
	for _, chain := range chains {
		count += chain.Epoch
	}
	return count, err
}

// FetchServerStatus asks one server for its status, bypassing its proxy.
func (t *Testbed) FetchServerStatus(ctx context.Context, name string) (status protocol.ServerStatus, err error) {
	connection := transport.NewClient(platform.System{}, t.selectNetwork(OrdinaryClients), t.findNode(name).Address, t.cluster.ClientConfig().Token)
	defer connection.Disconnect()
	return status, connection.CallJSON(ctx, protocol.TypeStatus, nil, &status, 5*time.Second)
}

// VerifyReplicas makes every server check and repair its replica, and returns
// the bytes that were damaged. It fails if any of them stay so.
func (t *Testbed) VerifyReplicas(ctx context.Context) (damagedBytes uint64, err error) {
	results, err := t.admin.Verify(ctx, nil)
	for _, result := range results {
		damagedBytes += result.DamagedBytes
		if result.UnrepairedBytes > 0 {
			err = errors.Join(err, fmt.Errorf("verify left %d bytes of %s unrepaired", result.UnrepairedBytes, result.Server))
		}
	}
	return damagedBytes, err
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// MeasurePeakMemory returns the largest resident set that any of the nodes has had, in bytes.
func (t *Testbed) MeasurePeakMemory(names ...string) (peakBytes uint64, err error) {
	err = forEach(names, func(name string) error {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", t.findNode(name).PID))
		match := peakMemoryPattern.FindSubmatch(status)
		if match == nil {
			return errors.Join(fmt.Errorf("the process of %s has no VmHWM", name), err)
		}
		kibibytes, err := strconv.ParseUint(string(match[1]), 10, 64)
		peakBytes = max(peakBytes, kibibytes<<10)
		return err
	})
	return peakBytes, err
}

// measureDiskUsage returns the bytes allocated to the cluster's files.
func (t *Testbed) measureDiskUsage() (totalBytes uint64) {
	for _, path := range listFiles(t.directory) {
		if info, err := os.Stat(path); err == nil {
			totalBytes += uint64(info.Sys().(*syscall.Stat_t).Blocks) * 512
		}
	}
	return totalBytes
}

// listFiles returns the regular files below directory, omitting any that vanish meanwhile.
func listFiles(directory string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func formatJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // Statuses always encode.
	return encoded
}
