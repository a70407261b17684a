package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

const (
	// blockBytes is the unit that has its own checksum.
	blockBytes = 64 << 10
	// maxCrashAttempts bounds the search for a receipt that no other batch follows.
	maxCrashAttempts = 30
	attemptInterval  = 100 * time.Millisecond
)

var errNotInSegment = errors.New("no segment holds the acknowledged blob")

// crashAfterReceipt kills all members of a chain just after a receipt, and damages another
// block of that blob on each. No member has recorded the commit if the blob ends its log,
// so the episode resumes the chain and tries again while other batches follow the blob.
func (i *injector) crashAfterReceipt(ctx context.Context) error {
	for attempt := 1; ; attempt++ {
		appended, err := i.appendThreeCopies(ctx)
		if err != nil {
			return err
		}
		chain, _ := appended.Receipt.ParseOrigin()
		members := i.listMembers(chain)
		err = signalNodes(members, syscall.SIGSTOP)
		positions, endsLogs, findErr := findCopies(members, appended.Payload.Generate())
		isArchived := errors.Is(findErr, errNotInSegment) && len(members[0].ArchiveDirectories) > 0
		if !isArchived || attempt >= 2*maxCrashAttempts {
			err = errors.Join(err, findErr)
		}
		if err == nil && !isArchived && (endsLogs || attempt >= maxCrashAttempts) {
			slog.Info("crashing a chain after a receipt", "receipt", appended.Receipt, "attempt", attempt, "ends_logs", endsLogs)
			return i.restartNodes(ctx, members, func(member *node) error {
				position := positions[member]
				position.offset += int64(slices.Index(members, member))*blockBytes + blockBytes/2
				return flipBit(position)
			})
		}
		if err := errors.Join(err, signalNodes(members, syscall.SIGCONT), ctx.Err()); err != nil {
			return err
		}
		sleep(ctx, attemptInterval)
	}
}

// appendThreeCopies appends a blob of three blocks, until one has a receipt from three members.
func (i *injector) appendThreeCopies(ctx context.Context) (appended *history.Operation, err error) {
	prefix := fmt.Sprintf("%s/crash/%d", i.target.BlobRoot(), i.random.Uint64())
	err = waitUntil(ctx, recoveryTimeout, func() error {
		appended = i.session.Execute(history.Operation{
			Kind: history.Append, Interface: history.GoClient, Name: prefix, IsPinned: true, Payload: payload.New(i.random, 3*blockBytes),
		})
		if appended.Copies != 3 {
			return errors.Join(fmt.Errorf("expected 3 copies: %v", appended), i.waitUntilHealthy(ctx))
		}
		return nil
	})
	return appended, err
}

// findCopies returns where each server stores data, and whether only padding follows it on all of them.
func findCopies(servers []*node, data []byte) (positions map[*node]filePosition, endsLogs bool, err error) {
	positions = map[*node]filePosition{}
	endsLogs = true
	for _, server := range servers {
		position, endsSegment, err := findCopy(server, data)
		if err != nil {
			return nil, false, err
		}
		positions[server] = position
		endsLogs = endsLogs && endsSegment
	}
	return positions, endsLogs, nil
}

func findCopy(server *node, data []byte) (position filePosition, endsSegment bool, err error) {
	for _, path := range slices.Backward(listSegments(server)) {
		segment, err := os.ReadFile(path)
		if err != nil {
			return position, false, err
		}
		if before, after, found := bytes.Cut(segment, data); found {
			return filePosition{path, int64(len(before))}, len(bytes.Trim(after, "\x00")) == 0, nil
		}
	}
	return position, false, fmt.Errorf("server=%s: %w", server.Name, errNotInSegment)
}
