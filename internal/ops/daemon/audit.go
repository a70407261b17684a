package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/logqueue"
	"github.com/rivenmoor/chainstore/internal/wire/audit"
)

// auditFlushTimeout bounds how long a blocked output delays the exit.
const auditFlushTimeout = time.Second

// startAuditLog returns the server's audit log, and the function that writes its last records.
func startAuditLog(config Config) (log *audit.Log, stop func(), err error) {
	handler := logqueue.SelectDirectHandler(config.Logger)
	if config.AuditFile != "" {
		file, err := audit.OpenFile(config.AuditFile)
		if err != nil {
			return nil, nil, fmt.Errorf("--audit-log: %w", err)
		}
		handler = file.NewHandler().WithAttrs([]slog.Attr{slog.String("node", config.Name)})
	}
	log = audit.NewLog(handler, config.AuditsAccess)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		log.Run(ctx)
	}()
	return log, func() {
		cancel()
		select {
		case <-done:
		case <-time.After(auditFlushTimeout):
		}
	}, nil
}
