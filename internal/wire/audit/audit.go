// Package audit records who was refused, who administered the cluster and, optionally, every access.
//
// A request never waits for the log's output. Each class of records has its own bounded queue, so a
// flood of one class displaces no other. The log states how many records it dropped.
package audit

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

const (
	// reportInterval is the period of the limits on refusals, and of the reports of dropped records.
	reportInterval = 10 * time.Second
	queueLength    = 4096
	// maxNameBytes holds any valid name. maxDetailBytes holds the IDs of 500 revoked tokens.
	maxNameBytes   = 1100
	maxErrorBytes  = 2 << 10
	maxDetailBytes = 20 << 10
)

// Record describes one request. Its strings may hold any bytes.
type Record struct {
	// Protocol is "binary", "http", "s3", "registry" or "command".
	Protocol  string
	Operation string
	// Name is the object, file or prefix. It is empty if the request has none, or was refused unread.
	Name string
	// TokenID is empty without a token of this cluster. Identity then names a certificate or a local user, if any.
	TokenID, Identity string
	// Peer is the caller's HOST:PORT.
	Peer             string
	IsAdministration bool
	// Detail says what an administrator changed.
	Detail string
	// Err is nil for a request that was accepted.
	Err error
}

type class int

const (
	classAdministration class = iota
	classRefusal
	classAccess
	classCount
)

var classNames = [classCount]string{"administration", "refusal", "access"}

// IsRefusal reports whether err denies access to a caller.
func IsRefusal(err error) bool {
	return errors.Is(err, protocol.Unauthenticated) || errors.Is(err, protocol.PermissionDenied)
}

func (r *Record) classify() class {
	switch {
	case IsRefusal(r.Err):
		return classRefusal
	case r.IsAdministration:
		return classAdministration
	}
	return classAccess
}

// entry is a record that shares no memory with its request.
type entry struct {
	Record
	class class
	time  time.Time
}

func newEntry(record Record) *entry {
	// The copy of Err keeps only its first code, which may not be the refusal.
	class := record.classify()
	record.Name = copyPrefix(record.Name, maxNameBytes)
	record.Detail = copyPrefix(record.Detail, maxDetailBytes)
	if record.Err != nil {
		failure := protocol.AsError(record.Err)
		record.Err = &protocol.Error{Code: failure.Code, Message: copyPrefix(failure.Message, maxErrorBytes)}
	}
	return &entry{record, class, time.Now()}
}

func copyPrefix(text string, maxBytes int) string {
	if len(text) > maxBytes {
		return text[:maxBytes] + "..."
	}
	return strings.Clone(text)
}

// write passes every text as a value, which the handler quotes, so none can forge a field or a line.
func (e *entry) write(handler slog.Handler) error {
	output := slog.NewRecord(e.time, slog.LevelInfo, "audit", 0)
	outcome, message := "accepted", ""
	if e.Err != nil {
		failure := protocol.AsError(e.Err)
		outcome, message = string(failure.Code), failure.Message
	}
	for _, field := range [...][2]string{
		{"class", classNames[e.class]}, {"protocol", e.Protocol}, {"operation", e.Operation}, {"name", e.Name}, {"token_id", e.TokenID},
		{"identity", e.Identity}, {"peer", e.Peer}, {"outcome", outcome}, {"error", message}, {"detail", e.Detail},
	} {
		if field[1] != "" {
			output.AddAttrs(slog.String(field[0], security.RedactTokens(field[1])))
		}
	}
	return handler.Handle(context.Background(), output)
}

// WriteRecord writes one record at once, for a process that has no Log.
func WriteRecord(handler slog.Handler, record Record) error { return newEntry(record).write(handler) }

// Log is safe for concurrent use. A nil Log records nothing.
type Log struct {
	handler       slog.Handler
	recordsAccess bool
	queues        [classCount]chan *entry
	// droppedCounts are the records since the last report that found their queue full or could not be written.
	droppedCounts [classCount]atomic.Uint64
	refusals      refusalLimiter
}

// NewLog returns a log that writes to handler, whatever its level, while Run runs.
func NewLog(handler slog.Handler, recordsAccess bool) *Log {
	l := &Log{handler: handler, recordsAccess: recordsAccess}
	for index := range l.queues {
		l.queues[index] = make(chan *entry, queueLength)
	}
	return l
}

// RecordsAccess reports whether Record keeps a request that is neither refused nor administration.
func (l *Log) RecordsAccess() bool { return l != nil && l.recordsAccess }

// Record queues record or drops it. It does not block. A record counts as a refusal if IsRefusal(record.Err).
func (l *Log) Record(record Record) {
	class := record.classify()
	if l == nil || class == classAccess && !l.recordsAccess || class == classRefusal && !l.refusals.admitRecord(&record) {
		return
	}
	select {
	case l.queues[class] <- newEntry(record):
	default:
		l.droppedCounts[class].Add(1)
	}
}

// Run writes the records until ctx ends, and then those that are queued.
func (l *Log) Run(ctx context.Context) {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for {
		select {
		case next := <-l.queues[classAdministration]:
			l.writeEntry(next)
		case next := <-l.queues[classRefusal]:
			l.writeEntry(next)
		case next := <-l.queues[classAccess]:
			l.writeEntry(next)
		case <-ticker.C:
			l.reportDropped()
		case <-ctx.Done():
			for _, queue := range l.queues {
				for range len(queue) {
					l.writeEntry(<-queue)
				}
			}
			l.reportDropped()
			return
		}
	}
}

func (l *Log) writeEntry(next *entry) {
	if next.write(l.handler) != nil {
		l.droppedCounts[next.class].Add(1)
	}
}

func (l *Log) reportDropped() {
	for source, count := range l.refusals.resetCounts() {
		l.writeDropped(classRefusal, source, count)
	}
	for class := range classCount {
		l.writeDropped(class, "", l.droppedCounts[class].Swap(0))
	}
}

// writeDropped keeps count for the next report if the output fails.
func (l *Log) writeDropped(class class, source string, count uint64) {
	if count == 0 {
		return
	}
	output := slog.NewRecord(time.Now(), slog.LevelWarn, "audit records dropped", 0)
	output.AddAttrs(slog.String("class", classNames[class]), slog.Uint64("count", count))
	if source != "" {
		output.AddAttrs(slog.String("source", source))
	}
	if l.handler.Handle(context.Background(), output) != nil {
		l.droppedCounts[class].Add(count)
	}
}
